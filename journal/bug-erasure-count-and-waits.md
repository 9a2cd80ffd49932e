# An erasure's batch waits without limit, and the count of erasures is limited

**Found by** a review.

| wait | verdict |
| --- | --- |
| A node is down. | Unavoidable. Its disk has the key, so `COMPLETE` would be false until it runs, or until the operator drains it and destroys the disk. The other nodes finish meanwhile. |
| A replay is paused. | Its partial rows have the key. The batch would have to resume it or discard its progress, and `pause` promises neither. `resume` or `cancel` ends the wait. |
| A split or a rekey runs. | It ends with them. A lost object could hold a split for good; [that loss can be accepted](bug-lost-object-blocks-backups.md). |

`status` names each wait, and reads omit the key from its acceptance on.

**Open.** The cluster refuses an erasure once it has 400,000 within the longest retention. Each must be kept while a resend of its events is accepted, and each node rewrites its whole metadata for every change. A higher limit needs the erasures in a store of their own, which was not built.

**Test.** `ErasureCountTest#acceptsErasuresOfNinetyDays`, an expected failure.
