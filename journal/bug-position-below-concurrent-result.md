# A position can arrive after a higher offset

**Found by** a review. A `before_write` result can be below one that its client received after the event was first sent.

**Status.** Open, since no client can prevent it, give every first copy and retry its position, and keep a stall from other keys. The case of an offset that was received before the first send [is fixed](bug-retry-preceded-session.md).

**Why.** A position is fixed by the log, so a client can only choose when to deliver it, or replace it with a `latest` read. Delivery in offset order was worked through, and not built. Each of these histories defeats it:

| history | a client that never moves backward must |
| --- | --- |
| A decision's event is stored at offset 5, and its answer is lost. A `latest` read returns offset 5. The decision is retried within 1 s. | Deny the retry its position at offset 4, or block the read for a retry that may never come. |
| Payment A has a card on a stalled partition. Payment B follows it at the same merchant, and its partitions are healthy. | Delay B until A ends, so that a stall affects other keys, or deny A its position. Ending A early would fail a write within its timeout. |
| Concurrent payments A and B share two keys. A is first in one log, and B in the other. | Deny one of them a position, since whichever is delivered second is lower for one key. |

A denied position counts the decision's own event and later ones, which is the error that positions exist to prevent.

**Test.** `DecisionOrderTest` has the second history: `positionsArriveInTheOrderOfTheirOffsets` is expected to fail, and the other test shows the promises that exclude it.
`DecisionPositionTest.retryKeepsItsPositionAfterReadsThatFollowedItsFirstSend` has the first.

Checked by a review (a model): the second history proves that. The third alone does not, since a client could send such payments one at a time. A `latest` read instead of the position would keep every promise in docs/guarantees.md and never move backward, but break docs/decisions.md, so this is a choice between two promises.
