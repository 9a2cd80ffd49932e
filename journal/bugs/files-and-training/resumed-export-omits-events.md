# A resumed export lacked the events stored since its first run

**Found by** an independent tester (a model).

**Symptom.** The second run of an interrupted `export` or `training-set` exited 0 without them.

**Cause.** `ScanJob` kept the pages of finished scans, and recorded nothing about when it had read them.

**Fix.** `StartOffsets` stores each partition's offset before its first scan. A later run looks above those offsets for an event before the job's end time, and restarts if it finds one.
Appending only the new events would be wrong for a training set, since a late event changes other events' features.

**Cost.** One more request for each partition. On a live stream, a job resumes only if `--to` or its labels end in the past.

**Test.** `FileCommandsIntegrationTest.repeatedJobHasTheEventsStoredSinceItsInterruption`.
