# The fleet run of 0.6.0

## Questions for separate machines

1. Does the repair rate grow with the number of servers? On one machine all servers share one disk and 32 cores, so real devices cannot show it.
   It should grow up to about 43 servers, so 12, 24 and 48 small machines are the least that answers it.
2. Do 240 servers, 400 gateway processes and 3,000 disks hold 600,000 operations a second with no stall over 1 s, through failures? One machine
   reaches about 100,000. [The earlier run](scale.md#sizing) needed 8 cores for three servers. This is asked only after the same layout has passed on one machine at a light load.
