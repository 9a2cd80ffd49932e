# What backups and the store keep of an erased key

**Open.** Found by a review. `StoredDataLimitsTest` has an expected failure for each case.

## A reader of the store can test a guessed key

**What is unavoidable.** A restore that gets only the store must decide for any key whether it is erased: in an earlier backup, and for a resend. A reader of the store can run that restore. So the leak stays for as long as the store alone suffices for a restore.

**What is not.** A secret in `node.yaml` would end it. The stored erasures, metadata and backups would then hold the hashes' secret only encrypted. A restore without that file could not apply the erasures, and would have to refuse every backup, so one lost file would cost all data. No existing cluster has such a file, so it could not be a default. It was not built.

Deleting an erasure's objects once it has expired in every stored catalog would limit the leak to the retention. But disks from before the erasure would then serve the key's windowless `last`, so that was not built either.

## Earlier backups keep the key

Not unavoidable, and not built. A restore applies the erasure, so only a reader of the objects sees the key. A batch would have to rewrite each segment and tail that only a backup names, so its cost would grow with the number of backups. Other clusters name the same objects, and a rehearsal's erasure must not reach them, so the old objects could be deleted only once every cluster had applied that erasure.

## Without a store, a restore serves the key

**Unavoidable for a cold copy, once the later disks are gone.** Its restore empties every disk, and puts back files from before the erasure. The cluster's state then equals that of one which never had the erasure, and that one must serve the key. The same holds for `recover metadata` once every disk with the erasure is lost.
If such a disk still exists at the restore, or survives a `recover metadata`, its erasures could be carried over. That was not built.
