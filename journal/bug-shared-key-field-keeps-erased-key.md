# An erased key stayed under another entity of the same field

**Found by** an independent tester (a model), also in 0.3.0. With `keys: {card: card_id, payer: card_id}`, `erase card KEY --wait` was `COMPLETE`, but the key stayed in segments, rows and answers as the key of `payer`.

**Cause.** An erasure has one entity. Under the other, it replaced the field, but not the record's key, which is the same value.

**Fix.** The route erases the key under each entity that shares a field with the named one, directly or through others, and names them in its answer. It confirms them in turn, so a failure is reported and a repeated command completes them.

| rejected design | reason |
| --- | --- |
| Delete only that stream's records of the other entity. | The binding says that both entities have the same keys, so the other's remaining streams would keep this person's key. |
| Refuse until the operator has erased the other entity. | Each of the two would wait for the other, and the request is not ambiguous. |

**Cost.** Each further entity takes one of the 400,000 erasures, and 0.2 s.

**Test.** `ErasureIntegrationTest.keyLeavesEveryEntityThatSharesItsField`.
The tester's script logged the last row of a training set, and crashed since no event remains once both keys are erased. With that log line corrected, and the same checks, it passes.
