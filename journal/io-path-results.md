# The I/O path of 0.6.0 against 0.5.0

The [intent log](one-round-commit.md), the [gateway's workers](worker-pool.md), [partial blocks](partial-blocks.md) and [large requests](large-requests.md)
were measured separately. These runs measure them together: `10cfb63` against 0.5.0 (`e850675`), both from `make build`.
That commit still [defragmented busy devices](large-requests.md), and precedes a change of the gateway's polling (`05f47a7`, `58fffff`).

## Method

An otherwise idle virtual machine with 32 CPUs (AMD EPYC), 126 GiB and Linux 6.18 ran these commands in turn, three times:

```sh
bench/io-path OLD NEW --rows 'file/(?!mixed-8)' --seconds 1.5 --rounds 1
bench/io-path OLD NEW --rows memory/ --seconds 1.5 --rounds 1
```

Each starts new clusters of 6 servers with default settings, and measures each row with 0.5.0 first. Devices are files on one ext4 virtio disk,
or on tmpfs. Every read is verified, except in `mixed-4x64`, which fio runs. The bare disk was not measured.

## Targets

Ratios are those of the median rates through NBD.

| workload | target | result | verdict |
|---|---|---|---|
| writes at depth 1 | 2 | 1.89; 1.38 by the p50, and through vhost-user | missed |
| reads at depth 1 | 1.3 | 0.99; 0.93 through vhost-user; the ranges overlap | missed |
| 60/40 at depth 16 | 1.7 | 1.21 | missed |
| 60/40, four connections at depth 64 | 2 | 0.92 | a regression |
| 512-byte writes | 2 | 3.65; 1.52 through vhost-user | not established |
| misaligned writes | 2 | 1.54 | missed |
| 1 MiB writes | 1.5 | 1.76 | met |
| in memory, IOPS | 256,000 | reads 363,000; writes 225,000; 60/40 226,000 | met for reads |
| in memory, MiB/s | 2,048 | reads 1,448; writes 1,105 | missed |
| vhost-user against NBD | no slower | in memory, 0.51 for 4 KiB reads and 0.82 for writes; 0.92 for 1 MiB reads on files | missed on these rows |

**The fixed order inflates two ratios.** `write-d1/nbd` follows the initial overwrites, and `write-512b-d1/nbd` follows `mixed-4x64`. In both, 0.5.0 had a p99 of
5 to 9 ms, against 1 to 2 ms through vhost-user seconds later. The disk is probably slow after heavy writes, which only the first executable suffers in full.

**The regression** appears in each pair of runs: 0.90, 0.90 and 0.94. The write p99 nearly doubles, and the gateway's CPU time per operation at least doubles.
The same load in memory gains 2.07 times. The cause is not isolated.

## Every run

Latencies of `mixed-4x64` are those of writes.

| row | version | operations/s | p50 (µs) | p99 (µs) | CPU per operation, servers+gateway (µs) |
|---|---|---|---|---|---|
| `file/write-d1/nbd` | 0.5.0 | 1053, 976, 281 | 716, 722, 3867 | 5439, 5636, 8651 | 1017+670, 1002+661, 993+425 |
| | 0.6.0 | 1847, 1847, 1479 | 518, 522, 652 | 849, 836, 1125 | 710+530, 742+534, 909+666 |
| `file/write-d1/vhost-user` | 0.5.0 | 1389, 1399, 1320 | 698, 692, 724 | 1081, 1049, 1270 | 1054+714, 1052+709, 1085+752 |
| | 0.6.0 | 1921, 2032, 1850 | 503, 473, 520 | 782, 811, 972 | 710+516, 655+485, 702+533 |
| `file/read-d1/nbd` | 0.5.0 | 3899, 4755, 3232 | 247, 204, 295 | 426, 311, 559 | 143+254, 119+210, 165+305 |
| | 0.6.0 | 3864, 4379, 3634 | 253, 221, 268 | 388, 350, 421 | 138+257, 128+227, 148+271 |
| `file/read-d1/vhost-user` | 0.5.0 | 4750, 5515, 5367 | 191, 173, 174 | 373, 308, 330 | 140+209, 118+181, 129+186 |
| | 0.6.0 | 4980, 5376, 4787 | 187, 176, 195 | 348, 321, 350 | 136+200, 124+186, 138+207 |
| `file/mixed-d16/nbd` | 0.5.0 | 15018, 15475, 14747 | 670, 648, 644 | 2482, 2444, 2588 | 159+51, 157+50, 157+50 |
| | 0.6.0 | 17225, 18319, 18127 | 742, 687, 704 | 2271, 2326, 2052 | 107+48, 105+42, 103+44 |
| `file/mixed-d16/vhost-user` | 0.5.0 | 16253, 17054, 16105 | 523, 529, 548 | 2506, 2320, 2444 | 146+42, 141+43, 148+44 |
| | 0.6.0 | 18941, 20446, 18806 | 630, 597, 564 | 2226, 2017, 2418 | 102+42, 99+38, 103+40 |
| `file/mixed-4x64/nbd` | 0.5.0 | 72573, 82250, 71141 | 5276, 4489, 5210 | 8225, 7242, 7897 | 37+14, 33+13, 38+15 |
| | 0.6.0 | 64991, 73684, 66557 | 6849, 5800, 5669 | 15532, 12911, 14746 | 41+55, 36+29, 36+30 |
| `file/write-512b-d1/nbd` | 0.5.0 | 282, 572, 366 | 1502, 898, 1336 | 9306, 7864, 9306 | 1037+377, 1070+710, 982+309 |
| | 0.6.0 | 1091, 1337, 1560 | 731, 624, 526 | 4489, 3015, 2818 | 1012+677, 856+543, 781+529 |
| `file/write-512b-d1/vhost-user` | 0.5.0 | 710, 1088, 1160 | 1384, 890, 827 | 2130, 1507, 1606 | 787+253, 1254+918, 1113+838 |
| | 0.6.0 | 1391, 1655, 1754 | 702, 582, 547 | 1169, 967, 983 | 1057+713, 869+591, 820+558 |
| `file/write-misaligned-d1/nbd` | 0.5.0 | 676, 966, 1125 | 1458, 994, 867 | 2064, 1655, 1393 | 965+286, 1233+806, 1254+876 |
| | 0.6.0 | 1279, 1488, 1535 | 751, 652, 620 | 1409, 1169, 1169 | 1082+775, 957+662, 902+637 |
| `file/write-misaligned-d1/vhost-user` | 0.5.0 | 852, 1069, 1117 | 1124, 907, 863 | 2043, 1606, 1376 | 1281+820, 1315+922, 1258+882 |
| | 0.6.0 | 1335, 1536, 1553 | 720, 624, 607 | 1409, 1180, 1180 | 1122+733, 953+641, 934+634 |
| `file/write-1m-d8/nbd` | 0.5.0 | 462, 515, 475 | 17245, 15351, 16919 | 25166, 23016, 23174 | 3628+2562, 3492+2315, 3589+2439 |
| | 0.6.0 | 833, 836, 873 | 9648, 9648, 9277 | 14530, 13828, 13926 | 2709+3972, 2540+4165, 2576+3842 |
| `file/write-1m-d8/vhost-user` | 0.5.0 | 402, 452, 418 | 19598, 18067, 18968 | 34603, 30234, 34079 | 3192+2481, 2779+2132, 3077+2391 |
| | 0.6.0 | 793, 906, 942 | 9890, 8725, 8362 | 15794, 13719, 13238 | 2768+3959, 2586+3725, 2602+3492 |
| `file/read-1m-d8/nbd` | 0.5.0 | 1184, 1291, 1278 | 6612, 6062, 6116 | 11122, 9699, 10224 | 1473+1310, 1376+1206, 1506+1198 |
| | 0.6.0 | 1123, 1383, 1365 | 6963, 5692, 5698 | 11089, 9247, 9568 | 1665+2430, 1391+2069, 1667+2247 |
| `file/read-1m-d8/vhost-user` | 0.5.0 | 1089, 1203, 1091 | 7183, 6506, 7206 | 12117, 10813, 11753 | 1362+1185, 1344+1040, 1415+1177 |
| | 0.6.0 | 1141, 1428, 1260 | 7172, 5495, 6321 | 11177, 8937, 10748 | 1471+1593, 1408+1534, 1595+1637 |
| `memory/read-d256/nbd` | 0.5.0 | 142981, 165127, 159821 | 1756, 1525, 1554 | 3008, 2589, 2761 | 13+11, 12+10, 12+10 |
| | 0.6.0 | 310543, 363151, 384314 | 801, 690, 647 | 1408, 1161, 1107 | 11+14, 11+12, 11+12 |
| `memory/read-d256/vhost-user` | 0.5.0 | 151248, 175799, 150663 | 1632, 1424, 1632 | 3198, 2628, 3250 | 11+9, 10+8, 11+9 |
| | 0.6.0 | 165122, 185081, 199668 | 1488, 1324, 1256 | 3001, 2573, 2372 | 11+6, 10+5, 10+9 |
| `memory/write-d256/nbd` | 0.5.0 | 105500, 99116, 109070 | 2385, 2514, 2301 | 4020, 4467, 4020 | 21+15, 20+16, 20+15 |
| | 0.6.0 | 225109, 228979, 209009 | 1111, 1085, 1207 | 2031, 1952, 1995 | 20+20, 20+20, 20+22 |
| `memory/write-d256/vhost-user` | 0.5.0 | 102160, 70458, 82439 | 2428, 3592, 2961 | 4733, 6676, 5869 | 16+12, 18+15, 17+14 |
| | 0.6.0 | 187046, 173638, 185489 | 1360, 1446, 1365 | 2083, 2401, 2181 | 18+20, 19+22, 18+21 |
| `memory/mixed-4x64/nbd` | 0.5.0 | 115336, 106541, 108780 | 2310, 2507, 2441 | 4424, 4555, 4358 | 17+14, 18+15, 16+15 |
| | 0.6.0 | 218424, 225623, 245602 | 1188, 1155, 1090 | 4620, 3064, 2933 | 18+21, 18+21, 17+19 |
| `memory/write-1m-d16/nbd` | 0.5.0 | 538, 429, 481 | 28510, 37455, 32805 | 43341, 48025, 42992 | 2363+2140, 2993+2760, 2642+2476 |
| | 0.6.0 | 1105, 951, 1224 | 14482, 16408, 13051 | 21758, 25515, 19865 | 2319+3349, 2489+3915, 2216+3200 |
| `memory/write-1m-d16/vhost-user` | 0.5.0 | 577, 507, 591 | 26929, 31239, 25743 | 51905, 53215, 50157 | 2378+2193, 2612+2480, 2140+2072 |
| | 0.6.0 | 1167, 1082, 1284 | 13463, 14617, 12329 | 22174, 23331, 20018 | 2226+3110, 2509+3487, 2152+2966 |
| `memory/read-1m-d16/nbd` | 0.5.0 | 1280, 1108, 1341 | 12303, 14437, 11701 | 17688, 20644, 16672 | 1352+1181, 1484+1328, 1284+1086 |
| | 0.6.0 | 1448, 1207, 1610 | 10093, 13151, 9771 | 20098, 24492, 18350 | 1446+2016, 1605+2267, 1402+1741 |
| `memory/read-1m-d16/vhost-user` | 0.5.0 | 1191, 1097, 1331 | 13500, 14900, 11956 | 25690, 22807, 18822 | 1498+1062, 1687+1165, 1270+920 |
| | 0.6.0 | 1803, 1592, 1884 | 9001, 10121, 8557 | 13479, 14418, 12379 | 1617+1211, 1655+1342, 1518+1133 |
