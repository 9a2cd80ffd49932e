# One rate cap for all shards of a node

At load factor 16 on 21 cores, capped 5x replays reached 4.1 to 4.6x, although admission had slack.

## Cause

The guess was that a shard that finished early left its part of the cap unused. A log of every replica's state changes showed another cause.

1. A shard leads three or four partitions, and the workers folded all of them side by side. So all partitions ended together, and
   all bases were then written, copied, loaded and caught up while the cap went unused. That took as long as the spare CPU time required.
2. The cap throttled a whole job, so a catch-up waited 100 ms at a time for permits that it does not use. More than the 512 records that
   may join the live path arrived meanwhile, and it started again: 320 to 580 passes in a late replay, for 180 replicas.

## Change

A node has one `RateCap` for each replay. Its folds queue for it in the order of their start, and a later one runs only on permits that the first
leaves unused. A task with no capped record left does not wait. The two parts were not measured separately.

A peer's queued fold makes no progress, and its running one may be in another shard. So a `BuildStatus` now says that its node is at the cap,
which peers used to infer from its speed.

Three alternated runs of `kestrel.yaml` at factor 16, on a 32-core machine. The first three of the six runs had 53 to 80 s of steal time, and the others under 4.

| build | replay | last device replay against its time at the cap | its catch-up passes | context age p99.9, ms |
| --- | --- | --- | --- | --- |
| before | 3.75x; 4.22x; 5.26x | 1.38; 1.34; 1.05 | 516; 488; 221 | 71; 56; 49 |
| after | 5.17x; 5.29x; 5.15x | 1.05; 1.01; 1.01 | 93; 64; 61 | 59; 54; 47 |

Every decision was fresh. On a quiet host the old design also held the load, so the gain is that spare CPU time no longer sets the rate.

## What failed

- Queueing by build priority put a restarted node's private folds before those that its peers waited for, and progress fell to two fifths.
- One replay ran 40% above its cap. The likely cause is a first total of the cluster's input that lacked partitions, so that the shards' shares
  added up to more than 1. Their sum is now limited to 1.
