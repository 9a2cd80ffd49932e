# Exports and rekeys assumed a record under the first key

**Found by** an independent tester (a model). **Fixed.**

| trigger | effect |
| --- | --- |
| An event has `""` for an added key, and its earlier keys are erased. | Exports, training sets and later rekeys omitted it. |
| A resend adds or changes a second key, and counts there. | Exports and training sets omitted that copy. |

**Cause.** A scan returned a record only if the event's earlier keys were null, and took any other value as proof of an equal record.

**Fix.** Exports and training sets read every key, and `EventCopies` removes the equal copies. It also merges what a partial write leaves: a retry with a new time, a copy with fewer fields, and a surrogate beside its key.
A rekey still copies from the first key, since [that keeps the order](rekey-takes-alias-for-event.md), but skips values that no key can have.

**Cost.** An export or a training set without `--events` scans and stores each event once for each of its keys, and groups the records. For 1.5 million events with three keys, on three CPUs shared with the nodes, an export took about 20 s instead of 12 s.

**Tests.** `TrainingSetIntegrationTest.exportHasEachConflictingCopyAndNoOther`; `RekeyTest.addedKeyWithAnInvalidValueIsNoFirstKey`.
