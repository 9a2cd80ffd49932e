# A reference copied a failed lookup as a plain null

**Found by** an independent tester (a model). A chargeback of a payment whose category lookup had failed was missing from a `FRESH` count, which was not marked as incomplete.

**Cause.** Only a stream's own lookups turned `NAME_failed` into an evaluation error. A copied field was an ordinary one.

**Fix.** The compiler copies the failure field too, and stores the link in the reference (field 5 of `StreamExtensions`). `StreamSchema.findFailureIndex` serves lookups and copies alike, also a copy of a copy.
`apply` refuses such a copy as a key, in a lookup's key or as `window_time_field`, where no feature would show the failure. A second tester found that a stream's own lookup could still be its `window_time_field`. A reference that an unreleased build stored without links keeps its meaning.

Requiring the user to copy `NAME_failed` was tried first. It recorded the failure, but marked no feature.

**Tests.** `ReferenceTest#featureOfACopiedFailedLookupIsIncomplete`, `ReferenceCompilerTest`, `EnrichedPaymentsIntegrationTest`.
