# Cluster time under delay

## Problem

Two of 42 benchmark runs without injected faults had wrong values: `last` and `last_n` returned events out of order. Live events
are ordered by `min(event_time, source_time + 100 ms)`, and the source time is cluster time. That was the median of the local clock
and each peer's latest reading, which is old by its frame's delay. A delay above 100 ms therefore clamped correct event times.

The simulator could not see it, since its oracle takes source times from the log. A unit test even asserted the lag.

## Options

A frame gives two limits on its sender's clock: it was built after the reading that it echoes, and before it arrived.

| option | why not |
| --- | --- |
| The median of upper limits | A stall moves the time ahead, and a log's source times never go back. |
| Each peer's highest recent lower limit | It survives a stall, but lags for as long as a link is slow. |
| The middle of the limits | It is wrong by half of any one-way delay. |
| **The local clock, clamped into each peer's limits** | Chosen. Correct clocks give the exact time under any delay. |

Successive limits are intersected, after widening the older by the drift allowance. So a stall does not move the time of a node
with a wrong clock either. That node's time is still off by up to the shortest delay of its links.

## Evidence

`kestrel.yaml` on three nodes. The figures are `WRONG_VALUE` counts, one for each run.

| condition | before | after |
| --- | --- | --- |
| all processes paused together for 250 ms, 50 times | 30; 0 | 0; 0 |
| separate machines that delay what they send by 200 ms | 576 of 22,339 answers | 0 of 24,043 |

A wrong guess was that runs with acknowledgments of several seconds and no violation spoke against this cause. A slow disk delays
acknowledgments without delaying frames.
