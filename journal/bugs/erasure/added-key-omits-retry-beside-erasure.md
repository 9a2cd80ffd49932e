# An added key omitted a changed retry if another key of the event had an erasure

**Found by** an independent tester (a model). A device was erased. A later event of that device was retried with a new time and another address, and then the address became a key. The second address counted 0.

**Cause.** A stored copy may have a surrogate, so a leader reports no conflict for a record with an erased key. It also stored the alias as no conflict, and a rekey turns only conflicts into events.

**Fix.** The alias is stored as a conflict whenever the fields' hashes differ. The rekey compares the added key's values itself, so a difference that is only the surrogate adds no event. The write's answer is unchanged.

Aliases that were stored before the fix keep their kind.

## Two regressions of that fix

| effect under the added key | cause | fix |
| --- | --- | --- |
| The retry of an event from after the erasure had the surrogate. | Duplicate detection did not return the copy's event time, so the alias got the surrogate of every erasure. | `DuplicateMatch.minTime` has that time, and the alias gets only the surrogates of erasures that cover the copy. |
| Two retries with the new value both counted, if only one had the second key. | Both keys yield an event whose first key has an erasure. `RekeyPartialWrites` took the other key's retry for an alias, although the rekey copies it as an event. | It applies `RekeyConflicts` to the other key's records. |

The alias still gets every surrogate if the leader finds only another retry's alias, or if the id table cannot tell a late event's time: it has 32 bits of it, which suffice for a retention of 48 days.
It also gets the surrogate of an erasure that follows the first attempt, even if only the retry has that key, since the leader has just a hash of the first attempt's fields.

**Cost.** While the catalog has an erasure, a duplicate is looked up twice in the id table.

**Tests.** `AddedKeyErasureTest#retryWithAnotherValueCountsAlthoughAnotherKeyHasAnErasure`. `#changedRetryHasTheSurrogateOnlyIfItsEventIsErased` and `#twoChangedRetriesWithDifferentKeysCountOnceUnderTheAddedKey` show the regressions.
