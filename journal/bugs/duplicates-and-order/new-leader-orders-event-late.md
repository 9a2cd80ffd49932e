# A new leader ordered a future-dated event up to 100 ms late

**Found by** a review, and reproduced in the simulator. After a change of leaders, a future-dated event hid its key's correct events of the next 100 ms in `last`.

**Cause.** A new leader reads its keys' order caps from its unsealed log. If it had just sealed a record, it assumed the highest cap that this could need, for all keys.

**Fix.** A live write with a future-dated event waits until that cap has passed. Later writes of the partition wait behind it, which keeps their order.
Reading the keys from the segment would have taken a lookup on the same path.

**Cost.** Up to 100 ms, if a seal, a change of leaders and a future-dated event all fall within 100 ms. If cluster time is over 100 ms behind the sealed record's, the write does not wait.

**Test.** `OrderTimeTest#newLeaderOrdersAFutureDatedEventJustAfterASeal`.
