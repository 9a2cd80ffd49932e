# An added key omitted a changed retry if another key of the event had an erasure

**Found by** an independent tester (a model). A device was erased. A later event of that device was retried with a new time and another address, and then the address became a key. The second address counted 0.

**Cause.** A stored copy may have a surrogate, so a leader reports no conflict for a record with an erased key. It also stored the alias as no conflict, and a rekey turns only conflicts into events.

**Fix.** The alias is stored as a conflict whenever the fields' hashes differ. The rekey compares the added key's values itself, so a difference that is only the surrogate adds no event. The write's answer is unchanged.

**What remains.** The alias has the surrogate although its event may be later than the erasure, since duplicate detection does not return the copy's event time. The added key counts the retry, with the surrogate in that field.
Keeping the key instead would store it for the changed retry of an erased event. Aliases that were stored before the fix keep their kind.

**Cost.** An alias with the first key's surrogate is copied from the next key. If two retries have the new value, and only one has that next key, both now count, like [a retry with another first key](bug-added-key-differs-after-resends.md#open).
Among 401 random histories beside a stream that always had the key, the fixes of this and the [backdated resend](bug-backdated-resend-erases-later-event.md) corrected 36, and this changed 2 to a wrong count.

**Tests.** `AddedKeyErasureTest#retryWithAnotherValueCountsAlthoughAnotherKeyHasAnErasure`. `#changedRetryOfALaterEventHasNoSurrogateUnderTheAddedKey` and `#twoChangedRetriesWithDifferentKeysCountOnceUnderTheAddedKey` are expected failures.
