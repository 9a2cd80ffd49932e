# A training row had an unmarked null for a field that was being added

**Found by** an independent tester (a model). Release 0.3.0 has it too.

**Symptom.** An `apply` made a request field a stored field. Decisions during the `apply` got the event's value. Their training rows had null, and `incomplete_features` did not name the column.

**Cause.** A null counted as the producer's from the field's `addedTime` on. That time precedes the commit, and leaders accept events without the field until the catalog reaches them.

**Fix.** From feature level 4, a new field is marked as propagating, and its nulls are unknown. Once at most one replica of each partition lacks the catalog, the metadata leader records `propagatedTime`.
That is 1.1 s ahead, for the writes that wait at a leader and for the clocks' error.

**Rejected.** A fixed margin after `addedTime` fails while replicas lack the metadata. A segment stores an absent field like a null, so the records cannot tell.

**Cost.** One more metadata change for such an `apply`, and a component of each field. For about a second after it, a row with a true null in that request field is marked as incomplete.

**Tests.** `AddedFieldTest`; `scripts/mutate added-fields`.
