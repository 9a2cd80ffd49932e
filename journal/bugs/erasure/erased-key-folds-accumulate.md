# Each read of an erased key started a fold that nothing cancelled

**Found by** a review, from reading. The simulator reproduces it.

**Symptom.** Until its first fold had ended, every read and retry of an erased key folded all of its later history again. Up to 1,024 such tasks
held their log entries, delayed the loads of other keys' rows, and left no slot for another erased key.

**Fix.** A row has one fold at a time. Later requests wait for it, and then continue from its cached result.

**Rejected.** Cancelling a fold with its read: a fold that outlasts a read's timeout would never end.

**Cost.** Reads of one erased key take turns.

**Test.** `ErasedKeyFoldTest`.
