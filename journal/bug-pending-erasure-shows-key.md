# Other entities showed an erased key until the batch

**Found by** a review, and reproduced by an independent tester (a model), also after a restore. A merchant's `last_n` had the erased card, and a late event of it raised `count_distinct`.

**Cause.** Rows kept the key until their rebuild, while leaders stored new records with the surrogate.

**Fix.** Leaders store the surrogate only once its batch is requested. `ErasedValueMasker` replaces the key in answers, before derived features are computed.
At first it masked a `long` key only as a plain field, and a tester found it in `coalesce(account_id, 0)`. `ReturnedVariables` now follows selections and casts.

**What remains.** A row does not tell whether a value is from before the erasure, so a later event's key is replaced too, and the feature is named as incomplete. Derived features get that surrogate too. This is a regression from 0.3.0, which was kept since the alternative shows an erased key for up to a day. Computed values and groups are not masked.
A covered event that arrives during the batch still counts as another value. An exact answer needs a fold of the row's whole history for each read, which was not attempted.

**Costs.** One SHA-256 for each returned key while an erasure is pending. Until the batch, late events put the key into other entities' files.

**Tests.** `ErasureTest.otherEntitiesShowOneSurrogateBeforeTheBatch`, `selectedLongKeyIsMaskedBeforeTheBatch`, `ReturnedVariablesTest`; expected failures in `ErasureLimitsTest`.
