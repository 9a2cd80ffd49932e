# An erasure's batch waits without limit, and the count of erasures is limited

**Found by** a review.

| wait | verdict |
| --- | --- |
| A node is down. | Unavoidable. Its disk has the key, so `COMPLETE` would be false until it runs, or until the operator drains it and destroys the disk. The other nodes finish meanwhile. |
| A replay is paused. | Its partial rows have the key. The batch would have to resume it or discard its progress, and `pause` promises neither. `resume` or `cancel` ends the wait. |
| A split or a rekey runs. | It ends with them. A lost object could hold a split for good; [that loss can be accepted](../backup-and-restore/lost-object-blocks-backups.md). |

`status` names each wait, and reads omit the key from its acceptance on.

**The count is open**, since a review did not find its limit generous: it allows 1,100 a day with a retention of a year. `ErasureCountTest` has the expected failure. The cluster refuses an erasure once it has 400,000 within the longest retention, which is 10,000 a day for 38 days. Each must be kept while a resend of its events is accepted, and each node rewrites its whole metadata for every change.
The refusal changes nothing, and names the limit, the oldest erasure and when it leaves. A higher limit needs the erasures in a store of their own.

**A failed attempt** built and encoded the metadata that a higher limit would allow. A node that joins or falls behind needs all of it in one peer frame of 134 MB, and cannot load a cached copy above 268 MB.

| erasures | ids of erased events | encoded metadata |
| --- | --- | --- |
| 400,000 | 0 | 30 MB |
| 900,000 (90 days at 10,000 a day) | 0 | 69 MB |
| 3,650,000 (a year) | 0 | 278 MB |
| 400,000 | 4,000,000 | 109 MB |
| 400,000 | 8,000,000 | 188 MB |

Ninety days with a full resend filter add up to 148 MB. So a higher limit turns a refusal into a cluster whose nodes cannot be replaced. Each erasure needs 16 random bytes for its hash and surrogate, so with the densest encoding each node would still write 58 MB for every change after a year.

**Test.** `ErasureCountTest`

## Slow batches

Testers (models) saw a small batch take 45 s against 20 s in 0.3.0, one that was `PURGING` for 90 s after faults, and a split that waited 70 s. Three processes with a `file://` store and 4 partitions, on three shared CPUs, showed none of them:

| case | time |
| --- | --- |
| Three urgent batches | 39, 29 and 30 s, of which all but 3 s were `PURGING`. 0.3.0 took 39, 29 and 30 s too. |
| A node is killed and restarted during the batch, twice | 50 and 55 s |
| A split beside one urgent erasure each second | It started after 36 s, when the running batch ended. |
