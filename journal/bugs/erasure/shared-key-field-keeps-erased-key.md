# An erased key stayed under another entity of the same field

**Found by** an independent tester (a model), also in 0.3.0. With `keys: {card: card_id, payer: card_id}`, `erase card KEY --wait` was `COMPLETE`, but the key stayed in segments, rows and answers as the key of `payer`.

**Cause.** An erasure has one entity. Under the other, it replaced the field, but not the record's key, which is the same value.

**Fix.** The route erases the key under each entity that shares a field with the named one, directly or through others, and names them in its answer. It confirms them in turn, so a failure is reported and a repeated command completes them.

| rejected design | reason |
| --- | --- |
| Delete only that stream's records of the other entity. | The binding says that both entities have the same keys, so the other's remaining streams would keep this person's key. |
| Refuse until the operator has erased the other entity. | Each of the two would wait for the other, and the request is not ambiguous. |

Another tester found two defects in that fix. A key that was added on such a field after the erasure got copies of the erased events, and kept them.
And the field stored the surrogate of its last binding, while pending reads and the entity's other streams had the first erasure's.
So `RecordEraser` deletes a record whose key's *field* has an erased value, under any entity, and a field gets the surrogate of its earliest erasure.
A stream that binds only the second entity has that erasure's own surrogate.

A third tester found that pending reads then omitted the earlier events of *every* stream of both entities, and the batch brought them back.
A read now applies another entity's erasure only if one of its view's streams shares the field (`ErasedGroups`). In a view of several streams, the features of the others lack their earlier events until the batch, and are named as incomplete, as in a group.
A fourth tester found that this also named exact features after an ordinary erasure of a shared field, a regression. They are not named if the view's own entity has an erasure of the key from after the field was shared, since that command erased both.
Its two erasures are about 0.2 s apart. Until the batch, another stream's event between them is omitted without that mark, as before the regression.

That tester also found that after payer k's erasure, an `apply` that adds `payer: card_id` deleted card k's own events without a warning. Keeping them would keep the erased key in a field that now holds payers.
So that `apply` needs `--force`, like a shorter retention, while the catalog has any erasure of the added entity. It has only their hashes, and the check searches no history, so it also refuses if no card has such a key.

**Cost.** Each further entity takes one of the 400,000 erasures, and 0.2 s.

**Tests.** `SharedKeyFieldTest`, and `ErasureIntegrationTest.keyLeavesEveryEntityThatSharesItsField`.
The tester's script logged the last row of a training set, and crashed since no event remains once both keys are erased. With that log line corrected, and the same checks, it passes.
