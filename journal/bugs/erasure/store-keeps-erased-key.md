# What backups and the store keep of an erased key

Found by a review. `StoredDataLimitsTest` has an expected failure for each case.

## A reader of the store can test a guessed key

**Unavoidable**, given two promises: a restore needs only empty nodes and the `object_store`, and it applies the erasures, so that a covered event is a `DUPLICATE`.

A reader of the store copies it, and restores the copy on machines of their own. They write an event of the guessed key that is dated before the erasure, and still retained. It is a `DUPLICATE` if the key was erased, and otherwise `ACCEPTED`.
That uses no knowledge of the format, so it holds wherever the secret is stored. A secret outside the store ends it only by ending the first promise: one lost file would then cost every backup.

Nor can an erasure's object be deleted. The store does not know which cold copies and old disks exist, and those would serve the key's windowless `last` again.

## Earlier backups keep the key

**Open**, and not unavoidable. A restore applies the erasure, so only a reader of the objects sees the key. A batch would have to rewrite each segment and tail that only a backup names, so its cost would grow with the number of backups. Other clusters name the same objects, and a rehearsal's erasure must not reach them, so the old objects could be deleted only once every cluster had applied that erasure.

**A failed attempt** avoided that cost. A leader recorded each rewritten segment as an `ObjectRepair` of the object with the same offsets, and the collection deleted that object although a backup named it. In the simulator, the key left the store and the backup stayed `COMPLETE`.
But after a view with a windowless feature was dropped, the same erasure made the earlier backup `DAMAGED`: the cluster's segments follow today's catalog, so they cannot stand in for the backup's. An erasure would destroy the backups that undo a mistaken `drop`.
The prototype also did not cover tails, or segments that had been merged since. A fix must rewrite each backup's objects under that backup's own catalog.

## Without a store, a restore serves the key

**Unavoidable for a cold copy, once the later disks are gone.** Its restore empties every disk, and puts back files from before the erasure. The cluster's state then equals that of one which never had the erasure, and that one must serve the key. The same holds for `recover metadata` once every disk with the erasure is lost.
If such a disk still exists at the restore, or survives a `recover metadata`, its erasures could be carried over. That was not built.

A review (a model) found that the proof on guessed keys holds. That on deleting an erasure's object holds only if a disk of any age must be accepted: a stored cutoff could refuse older ones.
