# A position arrived after a higher offset

**Found by** a review. A `before_write` result could be below one that its client had received after the event was first sent. With 100 concurrent decisions on one merchant, half of the results were.

**Cause.** A position is fixed by the log, and the clients compared it only with what the session had seen at the first send.

**Two promises conflict.** A client can only choose when to deliver a position, or replace it with a `latest` read. A review (a model) checked the second history.

| history | a client that never moves backward must |
| --- | --- |
| A decision's event is stored at offset 5, and its answer is lost. A `latest` read returns offset 5. The decision is retried within 1 s. | Deny the retry its position at offset 4, or block the read for a retry that may never come. |
| Payment A has a card on a stalled partition. Payment B follows it at the same merchant, and its partitions are healthy. | Delay B until A ends, so that a stall affects other keys, or deny A its position. Ending A early would fail a write within its timeout. |
| Concurrent payments A and B share two keys. A is first in one log, and B in the other. | Deny one of them a position, since whichever is delivered second is lower for one key. |

The monotonic prefix is one of the five promises, and a decision already had a marked fallback. So the position yields.
The histories prove that for a retry, a long stall and opposite orders. The same holds if two decisions each read a key of the other's event. The limit of 100 ms, and the retries that a session does not remember, are choices.

**Fix.** A position below a delivered result for its key becomes a `latest` read. A session keeps the key's highest result for the 2 s in which a retry may follow, and a token raises its first sends by a hash of the key.
`DeliveryOrder` and Python's `ordering.py` make that rare: a result waits for the session's lower ones of its key, for at most 100 ms plus its own duration. The Java client does not wait for a decision whose partition has been stalled for 100 ms.
Calls that wait for each other overtake an ordinary result before a position. A header keeps a Python client's decisions on one of a node's clients, so that all logs have them in one order.

The simulator (seed 132) found one more case: after a split or a reset, a session omits partitions that it had read. A retry of a send that it does not remember then gets a `latest` read.

**Failed attempt.** A waiter's edge outlived the answer that it had awaited, and closed false cycles. That cost 24% of the positions on one card and merchant.

**Cost.** Single runs of 4 to 6 s, with three nodes and the client on four CPUs of a busy machine. The earlier Java client is that of 0.3.0.

| concurrent decisions | Java: decisions a second, before and after | lost positions | Python | lost positions |
| --- | --- | --- | --- | --- |
| 20, distinct keys | 3,150; 3,350 | 0 | 1,090; 780 to 1,170 | 0 |
| 20, one card and merchant | 5,840; 5,800 | 0 | 1,600; 1,120 | 0 |
| 20, three cards and merchants | 5,000; 4,840 | 0 | 1,220; 920 | 0 |
| 100, one merchant | 13,400; 10,600 to 13,200 | 0 | 1,830; 1,420 | 0 |
| 30, which also read two of their ten merchants | 4,130; 4,300 | in 0.5% of the decisions | 370; 970 | 4% |
| 100, which read all ten | 2,930; 1,730 | 5% | 240; 930 | 4% |
| The same with request fields | 4,210; 2,190 | 61% | 230; 210 | 78% |

The `bursts` drill, with 26 faults, lost none of 200,000 positions. In the last three rows, decisions read each other's keys, so no order of delivery exists. Beside a stall, a busy key's results wait up to 100 ms: in Java at its start, and in Python throughout.

An independent tester (a model) ran 50 concurrent Python decisions, each with three reads and 70% on one merchant. It measured half of 0.3.0's throughput: 4,151 against 8,386 decisions, and 1,578 against 3,631.
Three more pairs of 4 s gave 74%, 84% and 61%, with 0.73 to 0.80 ms of client CPU time for a decision instead of 0.29 to 0.38 ms. 0.3.0 moved backward about once in two decisions.
A profile showed no defect: 2,358 decisions took 2,360 requests and about one wait each. The time is spread over the session's records, the order, and the second classification of a result that has waited. That cost remains.

**Tests.** `DecisionOrderTest`, `DeliveryOrderTest`, `DecisionPositionTest`, `SessionRulesIntegrationTest` and `test_sessions.py`. The simulator's monotonic check covers positions.
