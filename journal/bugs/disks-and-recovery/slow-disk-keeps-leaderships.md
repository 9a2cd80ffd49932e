# A node with slow reads kept its leaderships

**Found by** an independent tester (a model), as a regression of fa43079.

**Symptom.** With 20 ms history reads on one node, 103 to 176 of 240 writes took over 1 s.

**Cause.** `LookupProgress` took many lookup slices as proof of a fast disk, but most slices read nothing.

**Fix.** Live lookups time their reads. A disk also counts as slow if reads of over 3 ms have filled most of 250 ms. Summing only slow reads keeps a backlog of fast ones from moving leaderships.

| one run each, on 3 CPUs | slowest write | transfers from the node |
| --- | --- | --- |
| 20 ms reads | 0.58 s | 10 |
| 4 ms reads | 0.63 s | 6 |
| Fast reads, 2,500 resends every 50 ms or slower, from a cold start | 1.38 s | 0 |
| The same before the fix | 1.46 s | 0 |
| The same on c74e9a4 | 1.71 s | 10 |

**Cost.** If all disks take over 3 ms, a backlog moves leaderships, as in c74e9a4.

**Tests.** `LookupProgressTest`, `HistoryLookupTest.measuresOnlyTheSlowReadsOfLiveLookups` and `LookupBacklogTest`.
