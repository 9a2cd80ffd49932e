# Shortening the path from a clock reading to a proof

## Problem

On 12 separate 2-core machines, with a round trip of 2.7 ms and an fsync under 1 ms, the median context age
was 47-51 ms. A proof waits for a commit, and a commit passed five flush pauses and four network hops before a
follower could apply it. The leader, which serves only what a follower knows to be committed, waited for one
more round trip.

## Changes

- **A follower infers the commit.** An append carries the leader's durable index. With three voters, an entry
  of the current term that both hold durably is committed, so the follower applies it at once, and its next reply
  tells the leader. The restart rule still holds: the follower stored the entry before it adopted any newer
  incarnation of the leader, so its report covers it.
- **The leader claims its last index at the echoed instant,** not at the reply. It keeps the append times of
  the entries that no echo has passed.
- **The flush pause grows with the event loop's lateness,** up to twice its base. A late loop is short of
  CPU, and fewer frames then lower the latency.
- **The client's longest linger** rose from 10 to 20 ms, which halves the write frames at 100 nodes.

By counting hops, the first two save about 9 ms on a follower and 12 on a leader. **They were not measured
alone.** The 12-machine run after them had a median of 49-50 ms: those machines were short of CPU, and that
dominated. On 100 machines where the node had 2 cores to itself, the median was 26-32 ms at most clients.

## What did not help

Sealing at 1.5 MiB instead of 4 MiB was meant to shrink the log's tail, which a replay folds in arrival order at
several times the cost. In alternating runs of `kestrel.yaml` with uncapped replays, the slowest replay reached
60x against 58x and 60x on one machine, and 69x and 97x against 79x on another. History grew from 34 to 36 bytes
a record. The size stays at 4 MiB; the variant is that one constant in `LogTuning`.

## The adaptive pause at first cost more than it gave

Timers on these virtual machines are about 0.5 ms late with idle CPUs too, so the pause was nearly always doubled. It now
ignores the first millisecond of lateness. One 45 s run each on three 8-core machines, with 3 nodes on 6 cores:

| | before | after | after, with G1 and a fixed, touched heap |
| --- | --- | --- | --- |
| acknowledgment p50, ms | 24.9, 22.8, 25.3 | 17.7, 13.8, 15.9 | 15.2, 16.1, 15.2 |
| context age p99.9, ms | 92, 56, 53 | 59, 43, 77 | 43, 78, 45 |
| server cores | 3.5, 3.0, 3.5 | 3.8, 3.1, 3.6 | 3.5, 3.0, 3.3 |

G1 was tried again because the event loop still stalls for 100-150 ms about once a minute on a loaded node, with ordinary
write-path frames on its stack, and ZGC's relocation phase was the suspect. G1 saves about 7% of the CPU but doubles the
resident memory, and one of its runs had the same tail, so the cause is **not established**.

The adaptive pause was later removed, and the stalls explained: see [100 two-core machines](hundred-machines.md).
