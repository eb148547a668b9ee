# How long a running server stays out of its write sets

## Problem

After a stutter of 4 s, a cluster stayed `degraded` for over 126 s with every server up, although an event had announced 16 s.
Each bypass for slowness counted as a failure and doubled the rejoin delay, up to 5 minutes, and only the end of an outage announced it.

Two more cases had no bound that fits the target. A store that stayed slow kept its slots for 10 minutes. One that failed again within each delay
never rejoined, and was never evacuated, because each outage restarted the timer.

## Options

| option | result |
|---|---|
| Slowness is no failure. | Not built. A server that stalls once a second would stall its disks each time. |
| Every delay ends at 8 s. | `server_unstable` ended before an operator's check saw it. |
| 16 s after an outage, and 4 s after slowness alone (chosen). | A server that fails at longer intervals costs a stall of 30 to 60 ms each time. |

The evacuation timer now runs from the time at which the store left its write sets, through slowness, outages and delays. So a store
either rejoins within 16 s of its last failure, or its data is copied after 2 minutes.

## What remains

A spare that the planner makes the new home still [waits for the expulsion](early-remirroring.md), which a server that keeps
returning never reaches. Such a segment has its covering spare meanwhile.
