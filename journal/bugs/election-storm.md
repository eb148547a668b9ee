# Elections repeat for minutes after a rack falls silent (open)

Seen once, on a busy 32-core machine: about 185 leaders in 8.6 minutes, and a request of 522 s, with no error and no wrong read.
[The fleet run](../fleet.md#the-rehearsal) has the evidence. The cause is not established, and no test covers it.

To repeat it, with 50 GB of memory and `petal` in `PATH`:

```sh
{
  echo metadata 5 -
  for rack in 1 2 3 4 5 1; do echo storage 1 rack-$rack; done
  printf 'storage %s rack-%s\n' 40 0 38 1 39 2 39 3 39 4 39 5
  printf '%s\n' 'joining 20 rack-6' 'gateway 400 -' 'load 4 -'
} | sed 's/^/127.0.0.1 /' >hosts
export PYTHONPATH=bench
mkdir /dev/shm/fleet
python3 -m fleet prepare hosts --data-directory /dev/shm/fleet --device-size 64M --allocation sparse
python3 -m fleet measure steady server-loss double-loss growth pauses leader-loss rack-loss power-loss \
    --rate 3000 --setup-seconds 70 --bench-arguments "--copies 3 --disk-size 8M --working-set 1M
    --sweep-depth 4 --hot-share 0.4 --zipf 0.9"
python3 -m fleet run 0:kill:all
python3 -m fleet report
grep -c 'info: leading at' fleet-run/metadata-*.log
```
