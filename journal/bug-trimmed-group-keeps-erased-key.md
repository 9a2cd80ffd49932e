# A trimmed group kept an erased key's counts

**Found by** an independent tester (a model), and reproduced in the simulator. `group_by: trim(card_id || ':' || country)` kept the key's count, unmarked, until the batch.

**Cause.** `EmbeddedVariables` treated `trim` like `substring`, which can remove a separator. Only a group whose expression delimits the key is folded from its later records.

**Fix.** A trim of spaces keeps the separators. If a separator has outer spaces, the search also tries the value that ends without them.

**Cost.** None.

**Tests.** `PendingErasureTest#trimmedGroupLosesOnlyTheErasedKeysEvents`, `EmbeddedVariablesTest`
