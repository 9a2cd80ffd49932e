# A trimmed group kept an erased key's counts

**Found by** an independent tester (a model), and reproduced in the simulator. `group_by: trim(card_id || ':' || country)` kept the key's count, unmarked, until the batch.

**Cause.** `EmbeddedVariables` treated `trim` like `substring`, which can remove a separator. Only a group whose expression delimits the key is folded from its later records.

**Fix.** A trim of spaces keeps the separators. If a separator has outer spaces, the search also tries the value that ends without them.

A review found that the erasure of `c-17` then also emptied the group of `C-17` until the batch, since one flag stood for both a trim and a change of case. `trim(card)` and `substring` had the same error before.
An embedding now names its `Conversion`, and a trimmed value is searched by the exact hash. Only an erased key with surrounding spaces also needs its folded hash, which ignores case.

**Cost.** None.

**Tests.** `PendingErasureTest#trimmedGroupLosesOnlyTheErasedKeysEvents`, `#trimmedValueOfAKeyWithSurroundingSpacesIsMasked`, `EmbeddedVariablesTest`
