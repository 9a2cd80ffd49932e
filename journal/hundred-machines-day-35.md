# A hundred machines on day 35

One run of c0f87fd carried Kestrel Pay's whole load for 15 minutes with no wrong answer, and missed every latency target.
[The figures of 0.2.0](second-release-figures.md#a-hundred-machines-on-day-35) have its method and figures.
[The repeat](hundred-machines-repeat.md) has a later build's figures.

The nodes were the 100 of 106 machines that wrote the template fastest. The [twelve machines](twelve-machines-day-35.md#after-the-changes)
had met their targets only against noisy controls when these were started.

## Faults

| second | fault |
| --- | --- |
| 125 | Power loss, which dropped the unsynced writes of that node's WAL only. It was restarted 160 s later, and ready after 37 s, with 33,851 files. |
| 325 | Another node paused for 20 s, just as the first became ready. |
| 545 | A third node cut off from all nodes and clients for 20 s. |

## Where the 126,523 late decisions were

| place | late | cause |
| --- | --- | --- |
| partition 1581 | 29,641 | It is probably the busiest merchant's. Its three nodes answered the most late decisions, and two of them were among those with the most steal time. Placement by load starts only after 15 minutes. |
| the five worst seconds at the two promotions | 23,703 | Not traced here. On twelve machines a promotion deoptimizes the event loop's code. |
| the second after the pause; the worst one after the power loss | 3,646; 1,581 | |
| the two worst clients, of 80 | 20,747 | Not traced. Both had two cores. |

The rows overlap. In the first 100 s, before any fault, most clients already had 0.05 to 0.2% of their decisions late.

- **The network is slower at this size.** Before the load, while the nodes were starting, a bare three-way echo had a p99 of 20 to 32 ms, against 11 ms
  on twelve machines. During the run its p99.9 was 40 to 76 ms at four clients, and the deadline is 50.
- **Hedging is at its limit.** With the warm-up, clients sent 82 million hedges for about 184 million keys, and 44 million more were refused. The
  [4 ms delay](read-tail.md) was chosen on twelve machines, and is probably too short here. A node handled about 18,000 TCP segments a second each
  way, the tunnel's included, against 11,000 there.
- **Replay got 0.1 to 0.16 core** on the sampled nodes, since the machines were at the load ceiling. The card view stood at 99% at the end.

## Next

1. Alternate hedge delays of 4 and 8 ms within a run at this size. Derive the delay from each node's round trip instead of the fastest one.
2. Move partitions off the busiest key's nodes within minutes.
3. Trace the promotions.

## Found by 100,000 seeds

Two seeds failed on c0f87fd.

- Seed 64846 is fixed. A projector kept the previous block's column, and read past its end in a larger block that did not need that column.
- **Seed 101200 still fails.** On a 224 KB heap, a burst of backfill fills the ids' limit, and no later write lets the table evict them. The backfill
  is refused for longer than the 60 s of the progress check. By the code it resumes after the 125 s resend window; that was not run. Live writes
  are not refused. Next: let a sealed, idle log evict its backfill ids.
