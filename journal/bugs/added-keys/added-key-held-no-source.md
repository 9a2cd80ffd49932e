# The record of an added key held no source back

**Found by** an independent tester (a model). A key was added while a Java source had events in flight. The new key's view was `FRESH` with a bound of 302 ms and 37,232 of 120,000 events, 8 s after their `write`.

**Cause.** `WriteOperation` added the record without telling its `KeyListener`, so the first key's acknowledgment released the event. HTTP's `pending_partitions` omitted the record too. A review then found that an event which an outdated catalog makes invalid has no records, and so held nothing.

**Fix.** Every new encoding reaches the listener. A new record holds the barrier of its event's first write. An event without records holds all partitions, as partition 0 of a count of 1, until it is valid, `REJECTED` or abandoned.

**Cost.** An invalid event delays its source's barrier by one refresh of the catalog.

**Test.** `DeclaredSourceTest` and `SourceWriteTest`.
