# Journal

Each entry records one decision or measurement as it was made: the problem, the options with their numbers, and the wrong guesses. [The manual](../README.md) describes the present product.

## Time, proofs and sessions

- [The watermark proof, and why it is in source time](watermark-proof.md)
- [Shortening the path from a clock reading to a proof](context-age.md)
- [Cluster time under delay](cluster-time.md)
- [A bound is a sum of clocks](sum-of-clocks.md)
- [What wrong clocks and suspensions still break](limits-of-clocks.md)
- [`latest` reads without a flush](latest-reads.md)
- [Declared sources](declared-sources.md)
- [Barriers for declared sources](source-barriers.md)
- [Source times, truncated copies and overlapping segments](source-times.md)
- [A leader with a wrong clock has an early source time](source-time-of-a-wrong-clock.md)
- [Source watermarks by partition](source-watermarks-by-partition.md)
- [One history id](history-id.md)
- [The restore epoch](restore-epoch.md)
- [Outdated catalogs](outdated-catalogs.md)

## Log and replication

- [The replicated log is written here](choice-of-log.md)
- [WAL files](wal-files.md)
- [One heartbeat for each link](shared-heartbeat.md)
- [Peer connections](peer-connections.md)
- [The election storm](election-storm.md)
- [Leadership under load](leadership-under-load.md)
- [Stalling machines](stalling-machines.md)
- [One faulty node](one-node-failure.md)
- [Which two failures a group survives](two-failures.md)
- [A restart beside a dead node](restart-beside-dead-node.md)
- [Writes stalled after one crash](write-stall-after-crash.md)
- [Zone outages](zone-outages.md)
- [Regions](regions.md)
- [Maintenance jobs](maintenance-jobs.md)
- [An emptied node on day 35](emptied-node.md)
- [Copying history to an emptied node](history-copy.md)
- [Repair and scrubbing at 2 TB a node](repair-order.md)

## Pacing and the event loop

- [One pacing interval](pacing-interval.md)
- [The chain of a decision with `write`](decision-chain.md)
- [Capacity for decisions with `write`](capacity-for-decisions.md)
- [Rounds of appends](append-rounds.md). *Superseded by [One pacing interval](pacing-interval.md).*
- [Flushing for a decision](urgent-flushes.md). *Its intervals are superseded by [One pacing interval](pacing-interval.md).*
- [The cost of a flush](cost-of-a-flush.md)
- [One scheduler of event loop time, and idle replicas](event-loop-scheduler.md)
- [Several event loops in a node](shards.md)
- [A shard's state and the node's services](shard-and-node-services.md)
- [Stalls of the event loop: heap growth and concurrent seals](heap-and-stalls.md)
- [One table of heap shares](heap-table.md)
- [Restart time and the JIT compiler](restart-time.md)
- [A cold cluster under full load](cold-cluster.md)
- [Warming up before ready](cold-start.md)

## Writes

- [Fan-out at the producer instead of a shuffle](fan-out-not-shuffle.md)
- [Stored events never change](immutable-events.md)
- [Order times, failed evaluations and version rules](order-times-and-failures.md)
- [Recent ids: a queue, and a derived index](recent-ids.md)
- [Late events and long histories](late-event-index.md)
- [Pacing a backlog](backlog.md)
- [Sharing the write path](write-fairness.md)
- [Write relays](write-relays.md)
- [The cost of a live event](live-path.md)
- [Deciding on an event](deciding-on-an-event.md)
- [A decision whose leader stalls](stalled-leader.md)
- [The fallback of a decision with `write`](fallback-reads.md)

## Reads and clients

- [Client routing](client-routing.md)
- [Three frames a decision, and one budget for the rest](attempt-budget.md)
- [The hedge budget, and routing by load](hedge-budget.md). *Superseded by [Three frames a decision, and one budget for the rest](attempt-budget.md).*
- [Shedding decisions in the client](client-overload.md)
- [Decisions past capacity](decision-overload.md)
- [Reads past capacity](read-overload.md)
- [The slowest reads on twelve machines](read-tail.md)
- [Reads of the busiest key](busy-key-reads.md)
- [One costly key](costly-keys.md)
- [The CPU of clients and gateways](client-cpu.md)
- [The cycle between `client` and `client.routing`](client-package-cycle.md)
- [Concurrent calls in the Python client](python-concurrency.md)
- [A sidecar](sidecar.md)
- [Kubernetes](kubernetes.md)
- [Index nodes, or the index on the replicas](index-nodes.md)

## Rows and features

- [Row store](row-store.md)
- [Base files and update chains](base-files.md)
- [A two-level index of a base](two-level-base-index.md)
- [Rows of hot keys](hot-rows.md)
- [What a read waits for](batched-reads.md)
- [The cost of applying a record and reading a key](live-rows-cost.md)
- [The cost of a read and of a merge](cost-of-a-read.md)
- [Feature groups](feature-groups.md)
- [Regrouping](regrouping.md)
- [Combined groups](combined-groups.md)
- [One request for many views of a key](shared-reads.md)
- [Groups within an entity](group-by.md)
- [Expression compiler](expression-compiler.md)
- [Quantiles, frequent values and decayed sums](sketch-functions.md)
- [Reproducible sums](reproducible-sums.md)
- [Tables](tables.md)
- [Lookups](lookups.md)
- [References](references.md)

## History, replays and promotions

- [Segment format](segment-format.md)
- [The CPU time of history](sealing-cost.md)
- [One replica seals and merges](shared-segments.md)
- [Each record's cost](record-cost.md)
- [The cost of rows on the event loop](direct-evaluation.md)
- [Old history in an object store](object-store.md)
- [Replay roofline](replay-roofline.md)
- [Replay of true-density history](dense-replay.md)
- [Fold once and ship](fold-once.md)
- [The admission control law](admission-control-law.md)
- [Headroom on a virtual machine](cpu-headroom.md)
- [One rate cap for all shards of a node](rate-cap.md)
- [Why a fifth of the nodes replayed slowly](slow-replay-nodes.md)
- [Capped replays run together](capped-replays-together.md)
- [Starved replicas and READY](starved-replicas.md)
- [Memory pressure from finished replays](memory-pressure.md)
- [Promotion without late decisions](warm-rows.md)
- [Cold replicas](cold-replicas.md)

## Input and output

- [One set of input rules](input-rules.md)
- [HTTP and backfill input](http-and-backfill-input.md)
- [Settling a file's dialect](csv-dialect.md)
- [What limits a backfill](backfill-limits.md)
- [Outside formats and services](outside-formats.md)
- [Kafka protocol](kafka-protocol.md)
- [Kafka sequences](kafka-sequences.md)
- [Reading Kafka topics](kafka-topics.md)
- [Sarama 1.45 reorders its own retries](sarama-reorders-retries.md)
- [Rejected Kafka records](rejected-records.md). *Its storage is superseded by [Invalid Kafka records in partitions](invalid-records-in-partitions.md).*
- [Invalid Kafka records in partitions](invalid-records-in-partitions.md)
- [Training sets](training-sets.md)
- [The rate of a training set](training-set-rate.md)
- [A cursor for exports](export-cursor.md)

## Operations

- [Control plane](control-plane.md)
- [Placement by load and disk space](placement-by-load.md)
- [Splitting partitions](partition-splits.md)
- [Rekeying](rekeying.md). *Its write hold is superseded by [Ending a rekey without a hold](ending-a-rekey-without-a-hold.md).*
- [Ending a rekey without a hold](ending-a-rekey-without-a-hold.md)
- [Erasing a key](erasure.md)
- [Formats that can evolve](format-evolution.md)
- [Release 0.3.0 refuses earlier programs](one-full-stop.md)
- [The lowest feature level](lowest-feature-level.md)
- [TLS and tokens](tls.md)
- [Revoking nodes](revocation.md)
- [Limits of a token](token-limits.md)
- [Truthful status](truthful-status.md)
- [Operating targets](operating-targets.md)

## Measurements

- [The paced cluster on separate machines](paced-cluster.md)
- [Decisions with `write` on separate machines](decisions-on-separate-machines.md)
- [Where a node's CPU time goes](node-cpu.md)
- [Where the time goes](time-breakdown.md)
- [100 two-core machines](hundred-machines.md)
- [A hundred machines on day 35](hundred-machines-day-35.md)
- [A hundred machines, repeated](hundred-machines-repeat.md). *Its explanation by steal time is superseded by [The paced cluster on separate machines](paced-cluster.md).*
- [Late decisions on two-core machines](hundred-machines-tail.md)
- [Twelve machines on day 35](twelve-machines-day-35.md)
- [Twelve machines in three zones](twelve-machines-in-zones.md)
- [The fewest nodes for the load of twelve](fewest-nodes.md)
- [A thousand nodes in the simulator](thousand-nodes-simulated.md)
- [A thousand processes, and the metadata leader](thousand-processes.md)
- [Stalled stages among 2,000 partitions](failures-at-scale.md)
- [Comparison with Kafka, Flink and Redis](peer-comparison.md)
- [Timings of each interface](interface-timings.md)
- [What the fixes after 0.3.0 cost](cost-of-fixes.md)
- [Baseline](baseline.md)
- [Against the baseline](against-baseline.md)
- [Against the first release](against-first-release.md)
- [Three nodes beside the first release](three-node-comparison.md)
- [Figures of release 0.1.0](first-release-figures.md). *Superseded by [Figures of release 0.2.0](second-release-figures.md).*
- [Figures of release 0.2.0](second-release-figures.md). *Superseded by [Figures of release 0.3.0](third-release-figures.md).*
- [Figures of release 0.3.0](third-release-figures.md)

## Tests and reviews

- [The fault simulator](simulator.md)
- [Load generator and checker](load-generator.md)
- [A benchmark on day 35](day-35-benchmark.md)
- [Soak test](soak-test.md)
- [Fault drills on real processes](fault-drills.md)
- [Drills on separate machines](drills-on-separate-machines.md)
- [The drills on 0.4.0](drills-on-0.4.0.md)
- [The drills on 0.5.0](drills-on-0.5.0.md)
- [Faults under load, run again](load-faults-rerun.md)
- [Mutations that survived](mutations-that-survived.md)
- [Drills whose checks were loosened or missing](loosened-drill-checks.md)
- [JUnit checks that had been loosened](loosened-junit-checks.md)
- [Checks that changed in 0.5.0](changed-checks-0.5.0.md)
- [A tester's random operations gave new nodes dead seeds](random-operations-seeds.md)
- [Promise audit](promise-audit.md)
- [The audit of release 0.3.0](third-release-audit.md)
- [Maintainer review](maintainer-review.md)
- [The layers of `core`](core-layers.md)
- [Following the manual as a new user](deployment-trial.md)
- [Contradictions in the manual of 0.3.0](manual-contradictions.md)

## Leads

- [Unconfirmed leads](unconfirmed-leads.md)
- [An emptied node once filled its disk](lead-emptied-node-fills-disk.md)
- [Three waits beside an object store](lead-object-store-waits.md)
- [The Python client seemed not to ask its third node](lead-python-client-skips-third-node.md)
- [A voter that restarts behind a refusing link is removed after 1 s](lead-restarted-voter-behind-refusing-link.md)

## Bugs

Each file has one bug's trigger, cause and fix.

- [Added keys](bugs/added-keys)
- [Backup and restore](bugs/backup-and-restore)
- [Clients and sessions](bugs/clients-and-sessions)
- [Clocks and sources](bugs/clocks-and-sources)
- [Consensus and membership](bugs/consensus-and-membership)
- [Disks and recovery](bugs/disks-and-recovery)
- [Duplicates and order](bugs/duplicates-and-order)
- [Erasure](bugs/erasure)
- [Files and training](bugs/files-and-training)
- [Index nodes](bugs/index-nodes)
- [Input](bugs/input)
- [Kafka and topics](bugs/kafka-and-topics)
- [Memory and overload](bugs/memory-and-overload)
- [Object store](bugs/object-store)
- [Security](bugs/security)
- [Status and commands](bugs/status-and-commands)
- [Tests and tools](bugs/tests-and-tools)
- [Views and catalog](bugs/views-and-catalog)
