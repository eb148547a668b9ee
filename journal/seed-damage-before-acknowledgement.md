# Seed 44067025 destroys a write's only copy

The seed, at `ed71a36`, ends with one lost block in the episode "damage beside an absence". The cluster has two servers. A write of that block is in flight
when one server's drive is damaged and the other loses power. It is acknowledged after the bypass, and reads of the block then fail with `EIO`.

By the request log, the damage hit the block between its write and its acknowledgement, and the other server never stored it. The episode assumes that the absent
server has every damaged block, which does not hold for a write in flight. The episode is unchanged; it would have to wait for those writes.
