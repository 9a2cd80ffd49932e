# Zone outages

**Problem.** A review ran the planner on 99 nodes with one of three zones silent. After the replacement delay it started 1,980 moves at once, and
moved them back when the zone returned.

**Decision.** `ZoneOutageTracker` suspends the replacement of a zone's nodes while at least two of them, and at least half, are down.

| option | why not |
| --- | --- |
| A stateless rule in the planner | A zone returns node by node. Once half are back, the rest are long past the delay, and are replaced at once. |
| State on the metadata leader | A returning zone often takes that leadership back. |
| A slow, rate-limited repair | It still puts two replicas in one zone, and fills the disks. `drain` does this on request. |

**Two other dependencies on a zone,** found by reading the code:

- Clock voters were 15 machines at equal distances by id. With 44 nodes in three alternating zones, 14 were in one zone. They are now sorted by zone first.
- A control relay served 32 consecutive ids, and its fallback was another group's relay, so both could be in the lost zone. Groups are now within one zone, with fallbacks of their own.

`ZoneOutageTest` covers all three.
