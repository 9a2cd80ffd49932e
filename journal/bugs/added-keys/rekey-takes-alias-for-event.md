# A rekey took an alias for its event

**Found by** an independent tester (a model). **Fixed.**

An event was resent without its first key, and a key was added. The new key had 104 of 120 events, for good.

**Cause.** The resend's alias has another first key than its event, so another partition copies it. If it arrived first, the event's copy was a duplicate of it.
A write that timed out, or an erasure between two scans, could give the same order.

**Fix.** `RecentIds` and history lookups report whether a match is an event, and only an event makes an event's copy a duplicate.

Copying every key's records was rejected. Copies of one event would race, so ties would lose their order, and a partial write whose retry had a new time would count twice.

**Cost.** The id table compares fields by 31 hash bits instead of 32. A lookup that has found only an alias searches on.

**Test.** `RekeyTest.eventIsCopiedAfterTheAliasOfItsResend`.
