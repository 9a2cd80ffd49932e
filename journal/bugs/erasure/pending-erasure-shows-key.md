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
Without a separator in the expression, [a longer key that contains the erased one](masking-replaces-unrelated-values.md) matches too.
The same search finds the key in a computed group, which is then folded from its later records and named as incomplete. It does so only if the expression delimits the key, or another key's group would lose its counts.

A review found that a replica could apply a surrogate before it had the metadata that requests the batch, and so count it as distinct. The simulator showed it behind slow links.
Leaders now store surrogates only after the collection of ids, which ends only once every running node has that metadata.

**What remains.** An answer comes from the row, and each of these pairs of histories gives equal rows:

| feature | first history | second history | what the answer does in both |
| --- | --- | --- | --- |
| `top_k`, `min` or `max` of the key | An event, then the erasure | The erasure, then that event, in one bucket | It has the surrogate, and names the feature as incomplete. |
| A part of the key, or a number or group from it | The erased key gave the value. | Another key gave the same value. | It is unchanged. |

So no rule for answers is right in both. Only history tells them apart, and that may be in the object store, on which reads must not depend.
Withholding every value that is computed from a key field changes the second history's answer, for all keys and for as long as any erasure is pending. `PendingErasureTest#manyPendingErasuresChangeNoUnrelatedValue` forbids that.
Naming such features as incomplete has the same scope: it would mark the correct answers of all keys nearly all the time, and still show the value. It was not built.
Rows would have to keep the keys behind each value. For a sum, a `top_k` or a group, that is one entry for each contributing key, in every row of every cluster. For `first`, `last` and `last_n` it is one hash for each value, which is possible, but was not built.

**Costs.** One SHA-256 for each returned key, and for each group that is a key, while an erasure is pending. During a batch, a read opens its row once more for each `count_distinct` of a key field. One SHA-256 for each possible position of a key in a computed string. From feature level 4, each erasure has one more hash, and a third if its key has upper case. A batch waits for the report of every running node before it starts. Until the batch, late events put the key into other entities' files.

**Tests.** `PendingErasureTest`, `ErasureTest.otherEntitiesShowOneSurrogateBeforeTheBatch`, `selectedLongKeyIsMaskedBeforeTheBatch`, `ReturnedVariablesTest`, `EmbeddedVariablesTest`; expected failures in `ErasureLimitsTest`.

## A failed attempt: folding other entities' rows from history

A review (a model) found that "What remains" holds only for answers from today's rows. So a prototype answered every view that can return another entity's key by folding the row from history, with all erasures applied, while an erasure was pending.

| simulator case | masking | prototype |
| --- | --- | --- |
| `top_k` of a later event | the surrogate | the key |
| `substring(card, 6)` of an erased event | a part of the key | a part of the surrogate |
| A merchant without any erased card, whose history is evicted, while the store fails | `FRESH` | `REFUSED` |

It was exact, and was discarded for the last line. A row does not show whether a part of a key came from an erased one, so every key needs the fold, and with daily batches an erasure is nearly always pending. Ordinary reads would scan their whole window, and depend on the object store.
Folding only the records since the erasure would repair `min`, `max` and `top_k` for some histories, with the same dependence for each merchant that has an erased card. It was not built. Those features show the surrogate and are named as incomplete, which discloses nothing.
