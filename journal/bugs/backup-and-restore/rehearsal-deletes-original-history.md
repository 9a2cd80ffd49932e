# A rehearsal deleted the original's evicted history

**Found by** a review, and reproduced by an independent tester (a model).

**Symptom.** `backup delete latest-...` on a rehearsal released the only copy of a stopped original's evicted events.

**Cause.** The command refused only the caller's own history.

**Fix.** Each `restore` writes a `RestoreRecord` with the history ids of its ancestors. A cluster deletes the continuous upload only of its own earlier histories and of its descendants. Any other needs `--force`.

No waiting time is safe: a stopped original and a lost one leave the same objects.

**Cost.** After a real restore, deleting the lost cluster's `latest-...` needs `--force`. So does deleting a rehearsal that 0.3.0 restored.

**Tests.** `StoreLineageTest#rehearsalDeletesTheOriginalsUploadOnlyIfForced`.
