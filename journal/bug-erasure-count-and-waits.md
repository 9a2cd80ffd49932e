# An erasure's batch waits without limit, and the count of erasures is limited

**Found by** a review.

| wait | verdict |
| --- | --- |
| A node is down. | Unavoidable. Its disk has the key, so `COMPLETE` would be false until it runs, or until the operator drains it and destroys the disk. The other nodes finish meanwhile. |
| A replay is paused. | Its partial rows have the key. The batch would have to resume it or discard its progress, and `pause` promises neither. `resume` or `cancel` ends the wait. |
| A split or a rekey runs. | It ends with them. A lost object could hold a split for good; [that loss can be accepted](bug-lost-object-blocks-backups.md). |

`status` names each wait, and reads omit the key from its acceptance on.

**The count is open**, since a review did not find its limit generous: it allows 1,100 a day with a retention of a year. `ErasureCountTest` has the expected failure. The cluster refuses an erasure once it has 400,000 within the longest retention, which is 10,000 a day for 38 days. Each must be kept while a resend of its events is accepted, and each node rewrites its whole metadata for every change.
The refusal changes nothing, and names the limit, the oldest erasure and when it leaves. A higher limit needs the erasures in a store of their own.

**Test.** `ErasureCountTest`

## Slow batches

Testers (models) saw a small batch take 45 s against 20 s in 0.3.0, one that was `PURGING` for 90 s after faults, and a split that waited 70 s. Three processes with a `file://` store and 4 partitions, on three shared CPUs, showed none of them:

| case | time |
| --- | --- |
| Three urgent batches | 39, 29 and 30 s, of which all but 3 s were `PURGING`. 0.3.0 took 39, 29 and 30 s too. |
| A node is killed and restarted during the batch, twice | 50 and 55 s |
| A split beside one urgent erasure each second | It started after 36 s, when the running batch ended. |
