# An added key counted a retry twice if the event's first key had an erasure

**Found by** an independent tester (a model): 287 for 240 events. **Fixed** for keys that are added at feature level 4. Release 0.3.0 has it too.

**Steps.** A write reaches only the card or only the device, and its retry has a new time. The card has an erasure, even one that covers nothing, and a key is added.

**Cause.** An erasure can have removed the card's record, so the device yields the event too. The added key's leader removes the second copy only if the event times are equal.

**Fix.**

- An erasure after the key's addition [removes no record](masked-record-loses-event.md) during the rekey, so it no longer makes the second key a source. The key records which erasures precede it, and all scans of a rekey thus agree on the sources.
- If an earlier erasure gives an event two sources, each searches the other's partition (`RekeyPartialWrites`). The later attempt is copied as an alias.

Without the first part, the second would lose events: a key that was scanned before the erasure yields nothing, although the other key defers to it.

**Cost.** A page with live events of an erased key needs one scan for each partition of their other keys. A scan's row has a second list.

**Limits.** Both count if one is stored and copied within the leaders' clock difference before the other is stored.

**Test.** `AddedKeyErasureTest.retryOfAPartialWriteCountsOnceIfItsFirstKeyHasAnErasure`.
