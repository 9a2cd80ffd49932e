# Erasures of an added key

**Found by** an independent tester (a model), and a review. **Fixed.**

| trigger | effect | cause | fix |
| --- | --- | --- | --- |
| A key is erased during its rekey. | Resends of covered events counted for it. | The key had no record by which to detect them, or to collect their ids. | The scan omits erasures that have no batch. The copy's leader stores an erased event that can still be resent with a later time, under its original log append time, and masks its aliases. |
| The same. | The surrogate became a key, with the erased history. | The scan replaced the field before the copy took its key from it. | The scan names the fields that have a surrogate, and they get no copy. |
| A key is added after an erasure of its entity. | Reads served the erased value, and training rows had the surrogate. | Scans use the current keys, while segments and rows record only an erasure id. | `ErasureRepeater` requests a batch, and the entity's erasures are `PENDING` until it has run. |
| The same, with a future-dated or retried event of the erased key. The simulator found it. | Its resend counted under the new key, and the retry's alias kept the key in files after `COMPLETE`. | The earlier batch had collected no ids for that field, but the rekey took its erasures as applied and dropped the copies. The next batch collected ids only for the one repeated erasure. | A batch skips keys that were added after its last erasure (`RecordEraser.forBatch`), so the copies detect resends. The next batch collects the ids of all of the entity's erasures. |
| A future-dated event arrives within 100 ms after an erasure's time. The simulator found it. | The added key lost the event, or had the surrogate in it, while the other keys kept it. | The copy got its order cap from a fixed lead, and so a log append time 99 ms before the original's. | From feature level 4, the copy has the original's lead and log append time. |

Limiting an erasure to the keys that preceded it was rejected: the rekey would make an erased key's history readable by that key. Reads, exports and copies therefore still apply every erasure to every key.

A covered event that arrives during the rekey keeps its key until a batch is requested, so its copy detects a retry with a new time.
Two later bugs were [a key within 100 ms after the erasure](key-added-within-erasure-margin.md), and [reads of the kept copies](added-key-serves-erased-events.md).

**Cost.** Adding a key of an entity with erasures rewrites all history once, and that batch first scans the history since the oldest of them. So does the upgrade of a cluster that has done that, and has had no batch since.
A scan's row has a list after its origin, which release 0.3.0 ignores.

**Tests.** `RekeyTest.resendsOfAKeyThatIsErased*`, `futureDatedEventFromJustAfterAnErasure*` and `keyThatIsAddedAfterAnErasureGetsAnotherBatch`.
