# A restored topic's backlog was read under a later `on_unknown_field: reject`

**Found by** an independent tester (a model). A stream ignored unknown fields at a backup, and then counted 50 records with one. A later `apply` added a field and `reject`.
After the restore, the topic [waited for that field](restored-topic-drops-later-field.md), and the repeated `apply` ended the wait. The 50 records were stored as invalid, and the view was `FRESH` with 10 of 60. 0.3.0, which has no hold, counts 60.

**Cause.** The restore recorded an [`ignore`](restored-topic-rejects-unknown-fields.md) only if the backup's stream rejected unknown fields. It assumed that the backlog is read before any `apply`, but a hold forces an `apply` first.

**Fix.** The restore also records the backup's own `ignore`, and one that a later topic was read with. A held topic keeps waiting while its stream rejects unknown fields, and `status` says why.

**Cost.** Such a restore needs an `apply` with `ignore` before the one with `reject`, or an `accept-loss`, even if no record had an unknown field. No format changes.

**Test.** `RestoredTopicTest#heldTopicIsNotReadUnderALaterReject`.

**Open.** If the topic has no hold, or its hold has ended, a `reject` that is repeated before the backlog is read applies to the rest of it, as in 0.3.0. The manual gives the safe order.
A fix needs the offsets at which the original `reject` took effect, which the catalogs lack, or a hold that ends once the reader is on time and can stop a running reader. Neither was tried in code.
`RestoredTopicTest#backlogWithoutAHoldIsNotReadUnderALaterReject` is the expected failure.
