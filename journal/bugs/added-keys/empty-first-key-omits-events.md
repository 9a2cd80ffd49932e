# After a rollback, scans omitted events with an empty added key

**Found by** an independent tester (a model). **Fixed.**

An event had `""` in an added key, no earlier key, and a later one. Release 0.3.0 omitted it from exports and rekeys.

**Cause.** That release scans an event only under its first non-null key, and an empty key has no record.

**Fix.** Before feature level 4, `EventBuilder` [keeps an empty added key](added-key-changes-empty-values.md) only if the event has a value for an earlier key. From that level on, the catalog
marks each added key with `keepsEmptyValue`, and clients always keep it. The count of ingested events made the same assumption as 0.3.0, and now uses `KeyFields`.

An equal resend of an event that was stored with null then had `conflict: true`. A leader now also compares a conflicting record's former encodings.

**Cost.** A flag in the client's catalog, which 0.3.0 ignores. Sending `""` after null for an added key is no conflict.

**Test.** `EmptyAddedKeyTest`.
