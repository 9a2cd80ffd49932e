# JUnit checks that had been loosened

A review listed the checks that had been changed after a failure. None hid a fault of the product.

| check | verdict | now |
| --- | --- | --- |
| `BacklogTest` ignored the pauses of the first 1,000 records. | The old limit of 50 ms was wrong: the first 256 late events pass unpaced by design, and cost 51 ms in this test. The exemption was too wide. | The first pause is limited to 65 ms, and measures 58. Every other is limited to 40 ms. |
| `SimulationTest` required a position under load in 95% of the runs, instead of all. | Faults can last for the whole workload, and then no position is promised. | A run without one continues its load until it has one, or fails. The 95% still apply to the time until 1 s after the faults. |
| `ClientHistory` accepted any number of `CLUSTER_RESTORED` refusals after a `recover`. | Too loose. | Each client may be refused once for each loss that the metadata records. That also limits the last read's retries. |
| `ClientHistory` required that a position is never below an earlier result, even after a reset. | Wrong: a reset session has forgotten its offsets, and the retry of an earlier decision gets its true position. | A position is compared with the results since the client's last reset, and any other result with all. |
| `ClientHistory` checked a position in the parent's log while a child was copying. | Right, since the child does not have the record yet. | Each position is checked again at the end, in the log of the partition that it names. |
| `ListenerFuzzTest` ignored the order of two responses, and other request ids. | The protocol has no order: responses carry ids. Ignoring others was too loose. | The responses are exactly those two. |
| `DeclaredSourcesIntegrationTest` repeated a report after any `warning`. | A report is hedged after 100 ms, so the old check depended on timing. | A warning must come from another node than the barrier's issuer. The early failure's answer was not recorded; a hedge gives the same symptom, and the test causes one. |
| The upgrade's model kept the served `last_status_city` of `segment-` keys. | The old expectation was wrong: those events had expired, and [the served value then stays](../docs/upgrades.md). | Unchanged: an exact comparison with that value. |
| `HeapGrowthTest` moved from a heap of 72 MiB to 200 MiB. | The old case was wrong. Beside its array of 60 MiB, the child ran out of heap while it loaded classes, in 12 of 12 runs. | Unchanged. The new case also reaches the heap's maximum, and has the same assertion. |
| `IndexNodesTest` allowed a bound of 675 ms for a source's age of 300 ms, instead of 350. | 350 ms was wrong: three clocks count [1.5 times the age](../docs/guarantees.md#suspended-machines). | From 435 to 600 ms. It measures 537. |
| The simulator ran a peer's handshake only for file transfers. | A gap. | Two processes exchange no frame until each has admitted the other. |
