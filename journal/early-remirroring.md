# When to start re-mirroring a server that is down

## Problem

A dead server's older data had one copy for 10 minutes before any copying began. In the risk model of
`docs/placement.md`, losses are proportional to that delay plus the rebuild time.

`planner_simulation --rebuild-delay SECONDS`, seed 1, with rebuilds of 18 to 19 minutes:

| delay | yearly risk of a loss, 240 servers | 1,008 servers |
|---|---|---|
| 10 min | 7.7% | 27.1% |
| 5 min | 6.4% | 23.1% |
| 2 min (chosen) | 5.6% | 20.5% |
| 1 min | 5.3% | 19.7% |
| none | 5.1% | 18.8% |

Two minutes give four fifths of the possible gain, and outlast a pause or a one-minute restart. The faster the
rebuild, the larger the delay's part.

## Who copies

| option | why not |
|---|---|
| The spares copy the older data. | A spare that copies stops covering the absent replica. If the server is only rebooting and the survivor then dies, the segment is lost, although it would have survived without the copy. With an assumed six reboots of five minutes a year, that exposes a server for 18 minutes a year, to save 4. Spares are also not homes, so a real death would copy everything twice. |
| A fourth, temporary replica copies. | The spare keeps covering, but a real death still copies twice, and needs the space three times. |
| A shorter expulsion timeout. | Every planned reboot would start a rebuild, and the moves would continue after the server's return. |
| The slots move early, and move back (chosen). | The new homes copy once, while the spares cover. |

Only the last was built; the others were ruled out on paper. A server that announces its stop keeps the whole
timeout, so planned reboots cost nothing. When a server returns, it syncs its delta, and each template position
with an unfinished copy moves back.

## What I missed

The planner can choose a segment's spare as its new home, and that spare then began to copy. A review on four real
servers killed the survivor at that point, and four segments stayed unavailable after the first server returned.
Such a spare now waits for the expulsion, as before. That affects many segments among four servers, and few among
hundreds of devices. Letting a syncing replica be the source of a merge would end that wait.
