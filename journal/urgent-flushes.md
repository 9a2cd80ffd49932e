# Flushing for a decision

**Problem.** A decision with `write` waits for two flushes and two syncs in turn, on the slowest of three leaders. The target is a median of 6 ms and a p99 of 15.
At the nominal load a decision's record reaches each node every 0.55 ms, and a flush costs 0.5 to 1 ms of CPU time. So "flush at once" would take a core.

**Design.** There are three intervals under load. A regular flush, every 5 ms, keeps the watermarks young. A decision asks its leader and followers for an urgent one,
which starts at once unless another began within 2 ms. Other writes are appended every 15 ms, which by calculation makes 4,000 entries a second on a node instead of 10,000.
A worker adds the followers' recent ids, which took 7 to 9% of a busy event loop in two profiles. That moves the work, and saves none.

All runs had three nodes on six CPUs, `kestrel.yaml` and 5x replays. Times are in ms. The hosts' speed varied by a third between runs, which the generator's CPU shows.

## One long interval, a wrong guess

| flush interval, two runs each | a node's cores | the generator's | WAL thread | context age p50 | p99.9 |
| --- | --- | --- | --- | --- | --- |
| 5 | 1.10; 0.90 | 1.25; 0.97 | 0.076; 0.053 | 26; 21 | 142; 54 |
| 10 | 1.03; 0.98 | 1.22; 1.22 | 0.044; 0.044 | 38; 38 | 106; 90 |
| 15 | 0.76; 0.89 | 0.92; 1.11 | 0.027; 0.031 | 51; 50 | 99; 100 |

We expected an age of two intervals. It is nearly four, since a bound is the [sum of two clocks](sum-of-clocks.md). A tenth of the CPU was not worth that,
so only the appends are rare now: a staged write is not yet accepted, and holds back no watermark. Ordinary acknowledgments pay for it.

## The urgent interval

| two runs each | decision p50 | p99 | a node's cores | the generator's |
| --- | --- | --- | --- | --- |
| 5 | 9.4; 10.7 | 19; 29 | 0.89; 1.05 | 1.00; 1.18 |
| 3 | 7.2; 11.3 | 22; 49 | 0.95; 1.19 | 1.03; 1.37 |
| 1.5 | 7.0; 6.8 | 41; 46 | 1.26; 1.24 | 1.40; 1.37 |

On a busy machine with 2 ms, the median record was appended 1.4 ms after its arrival, acknowledged after 7.1, and its read answered after 7.9. Each sync took 0.84, or 1.46 with
its two wake-ups. The slowest of three keys and the client made that 10.4.

## Not kept

The first three were switched every second within one run.

| idea | result |
| --- | --- |
| Frames leave before the sync too, so that the syncs overlap; 3 ms | The same median, 12.3, and the same CPU. |
| Aligned rounds of 4 ms: all nodes send, sync once, reply and confirm | 11.6 against 12.3, and 0.02 core less. It needs three frames for each peer, which large clusters cannot afford. |
| A tick's steps yield to frames for 3 ms | No gain. |
| `O_DIRECT` with `O_DSYNC` | In a bare loop, 1.00 ms instead of 1.08, and 258 µs of CPU instead of 313. It would need another defense against [SIGKILL](bugs/status-and-commands/sigkill-reported-as-wal-damage.md). |
| Followers build their id tables only on election | By calculation, a stall of 50 ms at the nominal load, and more in proportion. Not built. |

The kept intervals were not compared with the earlier ones in alternating runs. No run above met either target of a decision.

## The release

**On an idle machine, the targets are met at factor 1, with no margin in p99 or CPU time.** These are three runs of 1ecfcd0e, each beside a cluster with the same writes and plain reads, on
other CPUs of a 32-core EPYC. Every decision was fresh.

| figure | measured | target |
| --- | --- | --- |
| p50 | 5.6; 5.7; 5.7 | 6 |
| p99 | 14.9; 12.8; 13.3 | 15 |
| cores of all nodes; those of the other cluster | 2.65; 2.69; 2.70 against 2.31; 2.33; 2.36 | |
| their ratio | 1.15; 1.15; 1.14 | 1.15 |

A slower host, with its CPUs all busy and 125 s of steal time, gave 15 and 43 ms. The roofline of the median is two syncs in turn, or 0.9 ms at 0.47 each, plus four messages of under 0.1.
By the stage times above, most of the rest is the wait for flushes. The added CPU time is in the loop (0.09 core a node) and the WAL (0.04).

**The load of [twelve eight-core machines](twelve-machines-in-zones.md) is not held, and nothing was changed for it.** A profile of three of their nodes and one generator showed no single cause:

| thread | share of its time |
| --- | --- |
| shards | Reads at a position 29%: opening and folding rows 15, and appending buffered updates 6. Ticks 13%, of which 9 are folds that are due anyway. |
| row loads | 11% of the shards' time, on workers. |
| client | Checking a decision again after each response 12%; `PositionRead`'s hedge timer 8%; socket calls 5%. |

Two leads were not tried. A position's hedge delay comes from plain reads, so a client that only decides keeps the minimum of 3 ms however slow its answers are, and these hedges are in no counter.
Position reads also bypass [`ReadBacklog`](read-overload.md), so past capacity they all become late.
