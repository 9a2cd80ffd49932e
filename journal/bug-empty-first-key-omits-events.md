# After a rollback, scans omitted events with an empty added key

**Found by** an independent tester (a model). **Fixed**, by undoing a part of [another fix](bug-added-key-changes-empty-values.md). That part is **open**.

An event had `""` in an added key, no earlier key, and a later one. Release 0.3.0 omitted it from exports and rekeys.

**Cause.** That release scans an event only under its first non-null key, and an empty key has no record.

**Fix.** `EventBuilder` keeps an empty added key only if the event has a value for an earlier key.

**Cost.** The other events store null, as in 0.3.0, at every feature level. Keeping `""` from level 4 on needs the level in the routing table, which is a protocol change.
A resend of an event that 0.3.0 stored with null is a conflict if it now keeps `""`. It counts once.

**Test.** `EmptyAddedKeyTest`. Its `emptyValueStaysEmptyAtTheNewestFeatureLevel` is an expected failure.
