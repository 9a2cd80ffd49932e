# Other entities showed an erased key until the batch

**Found by** a review, and reproduced by an independent tester (a model), also after a restore. A merchant's `last_n` had the erased card, and a late event of it raised `count_distinct`.

**Cause.** Rows kept the key until their rebuild, while leaders stored new records with the surrogate.

**Fix.** Leaders store the surrogate only once its batch is requested. `ErasedValueMasker` replaces the key in answers, before derived features are computed.
At first it masked a `long` key only as a plain field, and a tester found it in `coalesce(account_id, 0)`. `ReturnedVariables` now follows selections and casts.

That left three errors, which a second fix removed:

| error | fix |
| --- | --- |
| A later event's key was replaced too, a regression from 0.3.0. | `first`, `last` and `last_n` store each value's order time, which bounds its record's event time and log append time. The masker reads it once it has found an erased key. |
| A `group_by` of the key kept its counts. | Such a read folds the row from the later records, as a read of the key itself does (`ErasedGroups`). |
| A covered event during the batch added one to `count_distinct`. | The masker subtracts a surrogate whose key is in the same row. A long is its own fingerprint. For a string, the erasure records a keyed hash of the fingerprint; without one, the feature is named as incomplete. |

Storing the key until the rebuild would also correct the count, but not for a replica that restarts and folds rewritten segments into its old rows.

A third fix masks computed strings, such as `lower(email)` and `card || ':' || country`. `EmbeddedVariables` derives from the expression where the key can be, and `EmbeddedKeySearch` hashes those parts of each value.
The erasure also records a hash of the key in lower case, since a change of case cannot be undone. A match replaces the whole value, and names the feature as incomplete.
Without a separator in the expression, [a longer key that contains the erased one](bug-masking-replaces-unrelated-values.md) matches too.
The same search finds the key in a computed group, which is then folded from its later records and named as incomplete. It does so only if the expression delimits the key, or another key's group would lose its counts.

**What remains.** `min`, `max` and `top_k` merge the occurrences of a value, so they have the surrogate for later events too, and are named as incomplete. The exact answer needs a fold of the row's whole history, mostly from the object store, for each such read.
A part of the key, or a number that is computed from it, cannot be traced to it. Hashing the expression's result at acceptance would also mask every other key with the same prefix, and masking all such values would empty the feature for as long as any erasure is pending.
A computed group can be shared by several keys, so a fold of only its later records would drop theirs. Rows would have to store the key's hash beside each such value, which changes their format and size. That was not built.

**Costs.** One SHA-256 for each returned key, and for each group that is a key, while an erasure is pending. During a batch, a read opens its row once more for each `count_distinct` of a key field. One SHA-256 for each possible position of a key in a computed string. From feature level 4, each erasure has one more hash, and a third if its key has upper case. Until the batch, late events put the key into other entities' files.

**Tests.** `PendingErasureTest`, `ErasureTest.otherEntitiesShowOneSurrogateBeforeTheBatch`, `selectedLongKeyIsMaskedBeforeTheBatch`, `ReturnedVariablesTest`, `EmbeddedVariablesTest`; expected failures in `ErasureLimitsTest`.
