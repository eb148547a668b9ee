# Shifting reads along the chain

## Problem

When a server dies, its two ring neighbours inherit its reads. At 80% load that saturates them. The
chained-declustering answer is for every survivor to pass some reads on to the next.

## Options

1. **No shifting** (`petal bench --no-read-shifting`): a random replica for each read.
2. **The client's own pending requests**, as in Petal. Not built: a gateway with a few light disks has
   almost no requests pending, and so no signal.
3. **Fixed chain shares, corrected by reported load.** The shares k/(M-1) apply at once, from the new
   map alone. Each reply carries the store's load, and each segment integrates the difference between
   its two stores. Chosen.

The load is N/(1+N), where N is the mean number of outstanding requests over 100 ms. The busy
fraction was the first idea. It fails on paper for an SSD, which is always busy long before it is
full, and in the experiments for group commit: devices were 94% busy at 80% load and 96% at 86%.

## Measurement

`bench/server-death --device-iops 1000 --scenario one-ring --scenario one-ring-control`: 16 servers,
all disks on one ring, three alternating runs on an 8-core virtual machine.

| after the kill | with shifting | without |
|---|---|---|
| survivors' mean load, % of maximum | 86.4, 86.2, 86.2 | 86.2, 86.2, 86.4 |
| busiest survivor | 88.0, 88.3, 88.9 | 104.6, 99.8, 99.1 |
| worst disk's p99 over its value before | 1.46, 1.48, 1.39 | 5.6, 4.7, 3.9 |

The control is less bad than a pure halving would be, because hedged reads still move some load.
The gain of the correction alone, apart from the fixed shares, was not measured.

## A wrong guess about the workload

With Zipf 0.8 on 2,048-block disks, one run showed a p99 of 21 times during re-mirroring. By
calculation the hottest block then takes 190 requests a second, and requests to one block are served
in order at about 6 ms each, so that block's queue is near saturation whatever the cluster does. The
experiments now use Zipf 0.6. Part of that figure was also a harness error, found later: a second load
generator read its disks back inside the measured window.
