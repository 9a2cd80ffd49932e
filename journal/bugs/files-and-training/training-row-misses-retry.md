# A training row lacked the key that stored a retry

**Found by** an independent tester (a model). A node failed, so a decision's event was stored only for its card. The retry had a new `event_time`, and was stored for the device.
The decision got both keys' features, but the training row had null for the device's, marked as incomplete.

**Cause.** A row is joined to its contexts by id, key and time. The row has the first key's time.

**Fix.** For the rows that lack a context, `RetryCopies` scans that key for a copy with equal id and fields, which was stored within the resend window. Its context then takes the row's hashes.
The pairs that `EventCopies` finds would not be enough: labels, a sample or a time range may not select the second copy.

**Limit.** The second copy's time must be within 2 minutes of the range from the first one's time to its acceptance. Otherwise the row stays incomplete.

**Cost.** For a stream with several keys, one more join of the events' and contexts' hashes for each entity; this was not measured.

**Test.** `TrainingSetIntegrationTest#rowHasTheContextOfAKeyThatStoresARetryWithAnotherTime`.
