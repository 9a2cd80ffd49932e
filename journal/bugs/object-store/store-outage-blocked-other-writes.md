# One old resend blocked other writes during a store outage

**Found by** an independent tester (a model). One resend of an evicted event blocked every key of a Java producer. Over HTTP, it made other producers' late events `UNKNOWN`.

**Cause.** The resend waits for the store, as it must. Three things spread that wait:

- Its key's later events waited behind it, and their calls filled the client's buffer. Only a partition could count as stalled.
- A node's client sent all producers' late events in one batch, and released their keys in one order.
- The leader took the lookup for a slow disk, so it moved the leadership, and refused large batches of late events.

**Fix.** A key that waits behind a stalled writer counts as stalled, so its events take at most half of the buffer. `DeferredWriters` gives each producer its own writer once the shared one has
stalled for 1 s, up to 32. `DuplicateLookups` counts the store's lookups apart from the disk's.

**Cost.** Another producer's late event can wait about 1.25 s, and is then sent again. With over 32 such producers at one node and partition, the rest share a writer.

**Test.** `StalledStoreLookupTest`.
