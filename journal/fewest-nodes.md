# The fewest nodes for the load of twelve

**Problem.** The sizing is 3,000 events and 600 decisions a second for each 2-core node. Twelve nodes hold that load with idle CPU
left, so fewer might hold it too.

**Criterion.** With three uncapped replays: context age p99.9 of at most 100 ms, at most 0.01% of decisions not fresh, and no refused write.

**Result.** Eight and nine nodes fail it, and twelve pass. Ten and eleven were not run, so the fewest is 10 to 12, and the sizing stays.

## Conditions

The nodes were 2-core, 8 GiB virtual machines with TLS, default settings and the systemd unit's CPU weight. Their traffic passes a
user-space tunnel on the same cores. Ten 4-core generators sent `kestrel.yaml` for twelve nodes: 36,000 events and 7,200 decisions a
second, over 4.8 million cards and 240 partitions. Nine nodes had 243 partitions, and so 1.25% more load and keys.

Rows were those of day 35, and history had true density by hard links. A template describes one partition, so it serves any node count
once the per-node rates, keys and partitions in `template.json` are multiplied by the same factor.

Each column is one run, with 70 s of warm-up and 100 s measured. None had a violation. `bench` reports none as `valid`, because no
replay reached a promotion in that time. Times are in ms.

| nodes | 8 | 9 | 12, on an earlier build |
| --- | --- | --- | --- |
| context age p50; p99; p99.9 | 59; 146; **210** | 50; 121; **177** | 24; 56; 78 |
| decisions not fresh, all of them late | **237 (0.033%)** | 18 (0.0025%) | 0 |
| refused writes | 0 | 0 | 0 |
| read p99 | 34 | 30 | 14 |
| acknowledgment p50; p99.9 | 78; 307 | 66; 284 | 31; 118 |
| replay multiple: card; device; merchant | 148; 375; 992 | 186; 471; 1,297 | 602; 1,392; 4,267 |
| 30 days of the card view at that rate | 4.9 hours | 3.9 hours | 1.2 hours |
| cores of a node: process | 0.84 to 0.99 | 0.80 to 0.96 | |
| event loop | 0.60 to 0.66 | 0.55 to 0.66 | |
| replay | 0.09 to 0.12 | 0.10 to 0.13 | |
| idle | 0.31 to 0.52 | 0.34 to 0.55 | |
| steal time | 0.08 to 0.15 | 0.07 to 0.14 | |
| peak resident memory, GiB | 6.1 | 6.0 | |

Eight and nine nodes ran commit c0f87fd.

- **Latency and replay set the size, not throughput.** At 1.5 times the sizing, every event was acknowledged within 445 ms.
  Replay had about 0.11 core, and missed its target of 360x by more than half.
- **A wrong guess:** the plan was to start at eight nodes and go down to five. Idle CPU is a poor measure of headroom: the age
  had doubled while every machine still had 0.3 core idle.
- With eight nodes, at least 210 of the 237 late decisions fell in the first 26 s. A longer warm-up might pass that part of the
  criterion. It was not tried.

## A restart with 44,857 segment files

After its run, the nine-node cluster got the same rates on new keys, with three uncapped replays. One node with 81 replicas was killed
with SIGKILL, and started 5 s later. Its files are hard links to one partition's and the page cache was kept, so distinct files on a cold disk
would load more slowly.

| time from the start | state |
| --- | --- |
| 4 s | The WAL, of 41 files, is recovered. |
| 7 s | The node listens. |
| 9 s | The first replica loads its history. |
| 11 s | That replica is catching up with its leader, and still is at 45 s. |
| 47.6 s | `/readyz` succeeds. The target is 30 s, for a node with 60 replicas and three quarters of this load. |

`/readyz` names only one replica and the restart was not profiled, so the files' share of that time is not known. Over the 100 s
that included the restart, 7 of 730,763 decisions were late, context age p99.9 was 219 ms, and the longest acknowledgment gap was 561 ms.
There was no refused write and no violation.

The node could not copy missing history of two partitions. A copy must leave 5% of the history's size free, which is 32 GiB
when every hard link counts, and the disk had 12 GiB.
