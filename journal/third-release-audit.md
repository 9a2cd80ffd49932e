# The audit of release 0.3.0

Two independent testers (models) tried the newest features together, and found eight bugs. Five involved `erase`, two a restore, and one a decision's fallback.
Each is fixed with a test, and was tried again by its finder. The fixes are in [erasure](erasure.md), [rekeying](rekeying.md), [the object store](object-store.md) and [the fallback](bugs/clients-and-sessions/latest-read-lacks-its-event.md).

| check | build | result |
| --- | --- | --- |
| A record of the Java client, HTTP, topics, producers, backfill and decisions on four nodes with TLS, shards and S3. It has faults, replays, a split, a rekey, erasures and restores. | The last product change | All 47 checks pass, and each fails on a corrupted record. |
| The upgrade of a loaded 0.2.0 cluster, a rolling restart, and the package at a tenth of the load | The same | Pass. |
| Simulator seeds | 3,500 on the same; 6,000 on earlier builds | Pass. At about 2 CPU seconds a seed, the planned 100,000 did not fit. |
| Earlier testers' scripts of known bugs | Earlier builds; those of clocks and bounds on the last | 119 of 127 pass. Four fail on known outages, and four stop in a step that seems to assume 0.2.0's protocol, token file or source reports. |
| 24 drills on 5 CPUs, often shared, at a quarter to a half of the load | Several | No violation. Seven miss a timing expectation. For `split`, `write-overload` and `restart-times`, the cause was not isolated. |
| Mutations | Several | See [the survivors](mutations-that-survived.md#the-run-before-release-030). |

The record does not cover wrong clocks, damaged disks, `recover`, the Python client, Avro, Protobuf or Parquet.

Two checks could not fail. The `metadata-outage` drill passed with every fault after its load, since a load counted as running during its read-back.
The simulator checks a peer's handshake only for file transfers, so it missed that a restored cluster refused empty nodes.
