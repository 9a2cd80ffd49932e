# Memory pressure from finished replays

[Base files](base-files.md) have since replaced the eviction of versions.

**Problem.** The `memory` drill starts 12 replays in 400 MiB of rows. It passed on busy hosts, and on a quiet one refused 450,556 live
writes. It failed twice more in two tries on such a machine.

**Wrong guess.** That replays overshot the pause at 85%. The samples showed otherwise: all 12 were `READY` within 18 s, at 71% of the
limit. Live traffic then grew 15 versions by 5 MiB/s, and only unfinished versions could give up their memory. On a busy host the
replays were too slow to finish, so the drill passed.

| option | verdict |
| --- | --- |
| Hold a replay while the projected growth would reach the limit. | Not built. It only postpones the refusal, and any horizon long enough to help stops all replays in a young cluster. |
| A node drops an unread version's rows by itself, and rebuilds them later. | Not built. A replica that clients rank last sees no reads of a version that is in use. |
| The metadata leader fails a version that no node has served a read of for an hour (chosen). | A version can be replayed again; a refused write may be lost upstream. |

The leader acts when a node has been above 92% for two report intervals and no replay is left to fail. It takes inactive versions
first, then the newest. A restart forgets reads, so a version that a process first sees as `READY` counts as read then, and so does one
that is promoted. An active version that replayed nothing is never taken: its growth is live traffic alone.

The same reading found a second path. A periodic checkpoint folds a second copy of a partition's rows, and started at up to 85%
whatever their size. With few partitions, that copy could pass the limit. It now starts only if the copy fits under 85%.

**Results**, three nodes on 6 cores:

| drill | runs | refused writes | what gave way |
| --- | --- | --- | --- |
| `memory`, before | 2 | yes, in both | nothing |
| `memory`, after | 3 | 0 | unfinished replays: the host was slower, so these runs did not reach the new rule |
| `memory-growth`, which lets each replay finish first | 2 | 0 | unread `READY` versions; rows ended at 339 MiB |

`OverloadTest` has the same case in virtual time, and `AdminCommandTest` the choice of version.
