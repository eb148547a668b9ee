# The formulas behind the timers of 0.4.0

[Replication](../docs/replication.md) says what these mechanisms do. This entry records their tuning.
[Early bypass](early-bypass.md), [the repair controller](repair-controller.md) and [the repair budget](repair-budget.md)
have the experiments behind it.

## The repair window and its floor

| device | window |
|---|---|
| without client requests | Up to 8 MiB, and at most 100 ms of work. |
| under load | Up to 4 MiB. It grows while the 90th percentile of the clients' latency is below a target, and shrinks above. The target is 1.2 times that percentile without repair, and at least 8 ms divided by one plus the usual number of outstanding requests. |
| with a percentile above 10 ms without repair | None. |

To measure the latency without repair, the devices of a machine close their windows together for 100 ms
in every 2 s. Work without a window has a floor, one transfer of at most 40 ms at a time:

| repair | floor |
|---|---|
| delta sync and merge | Transfers of two mean request latencies, back to back. Segments with a covering spare slow down while the mean latency is above 30 ms and the queue is long. |
| full copy of a segment with one copy | Transfers of one mean latency, and at least 6 blocks, whenever the queue has at most 3 requests and half its mean length. At least 5% of the foreground rate. |
| rebalancing and scrub | Transfers of one mean latency when the device is idle, with the same minimum, or twice a second beside more urgent work. |

## Slow servers and devices

| | server | device |
|---|---|---|
| test | a ping; up to 16 in a row, to find packet loss | one commit and eight reads |
| shortest timeout | 15 ms | 25 ms |
| bypassed | when it is late while a gateway reports it | when it is late four times in a row, or for 150 ms |
| returns | after four series of 16 pings in time, 125 ms apart | after four tests within half the limits |

A device may take longer in proportion to its queue, so overload bypasses none. The timeout is four times the
slowest answers of the last 4 s, of two other servers on the suspect's host or of a tenth of the cluster, and at
most 600 ms. On machines that all stall, bypasses therefore come later instead of more often.

A false alarm costs half a second of writes to a spare, and their delta sync. At most 5% of the servers, and at
least two, are bypassed as slow at one time. A budget allows that many bypasses a minute, and twice as many at
once. It does not count a server that turns out to be down, or that is the only late one four times in a row.
A store that stays bypassed for the expulsion timeout is expelled.

## Rejoining and reconnecting

- A flapping store waits 1 s after its third recent failure, twice as long after each further one, and at most half the
  expulsion timeout. Each 30 s in the write sets removes one failure from the count, which the global state records within
  half a second.
- A returning store rejoins over 5 ms for each of up to 400 gateways and each server that returns with it, and at most 10 s.
- A gateway retries a server that refuses connections after a quarter of the outage so far, and at most after 2 s.
