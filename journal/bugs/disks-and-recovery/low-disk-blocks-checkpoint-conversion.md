# An upgrade from 0.1.0 served no reads on nearly full disks

**Found by** an independent tester (a model), on c74e9a4 too.

**Symptom.** With 700 MiB free, no node became ready, although the rows were only 200 keys.

**Cause.** Converting a checkpoint writes a base, and bases leave 256 MiB above `disk_reserve` to history. Other bases can wait, but reads need this one.

**Fix.** A conversion may use that space, since its checkpoint is then deleted. It still leaves `disk_reserve` to the WAL.

**Test.** `ConvertCheckpointTaskTest`; `scripts/mutate conversion-uses-history-reserve`.
