# Maintenance jobs

**Problem.** Splits, rekeys and batches of erasures excluded each other in four places, each with its own words. A batch's phase was inferred from seven ids wherever it was needed.
`Controller.createDelta` ordered 14 planners by nested conditions.

**Decision.** `MaintenanceJob` lists the jobs of a metadata version with their phases, and has the one rule by which they wait for each other. `PlannerSequence` is a list of planners, each with its condition, in the former order.

| option | why not |
| --- | --- |
| Store the job as a further field | Release 0.4.0 leads a mixed cluster by the existing fields, and every backup has only those. A stored copy could only disagree with them. |
| Store the wait reason | It follows the nodes' reports. Each change would be a metadata version, which every node and client fetches. The leader adds it to a status instead. |
| At most one job | A rekey has always started beside a batch, and the next batch beside a purge that waits for a node that is down. Both would now wait longer. |

## Invariants

| of | checked | on a violation |
| --- | --- | --- |
| The metadata | Always, by the leader, for what a delta changes (`MetadataInvariants`) | The delta is withheld, and the status names its planner. |
| The order of offsets and seals | Always | The node stops. |
| The order of terms and of a log's indexes; the slots of recent ids, and that a lookup finds an evicted one | By `assert`, in tests and the simulator | The test fails. |

The last row runs for each entry or id. It also sees stored data of earlier releases, on which a wrong assertion would stop all three replicas.
