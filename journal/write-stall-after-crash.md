# Writes stalled after one crash

## Problem

In both runs at full size and full load, writes took over 20 s from 10 to 20 s after one node's crash, and 13 failed. Twelve faster machines showed nothing of it, even at 1.5 times the load.

## Cause

With three voters, a saturated node is harmless to writes: it yields its leaderships, and the other two commit. After a crash, it is one of two voters in some partitions, and has more reads.
Its loop then polled 100 clients' sockets, which takes milliseconds, before each slice of 1 ms for the peers' frames. Their queue grew without limit.
A producer has one batch in flight for each partition, so a write waited for that queue twice, and a late event up to four times.

This rests on one machine, and on reading the code; the runs at full size recorded too little to confirm it. Three nodes of 0.4.0 had 80 decision clients and 20 producers.
Node 1 had one CPU, of which a real-time process took 55%. Its slowest write took 1.8 s before node 3 was killed, and 3.5 to 10 s in every 5 s afterwards.

## Change

Beyond 100 ms of lateness, a slice grows by a sixteenth of the excess, up to 25 ms more. In `NodeLoopTest`, with polls of 5 ms and frames that need half of the loop, the queue then stays under 200 ms.

That set-up then ran with the pacing interval, 62% of node 1's CPU taken, and node 3 down for 24 s. The slices grew from 50 ms on. Each figure is one run's slowest acknowledgment, in s.

| build | on a quiet host | on a busy host |
| --- | --- | --- |
| before | 3.5 | 11.8; 24.9 with 65% taken |
| longer slices | 2.0; 2.6 | 2.7 |
| also [leaderships off a saturated loop](leadership-under-load.md#saturation-with-short-round-trips) | 2.4; 2.5; 2.0 | |

The second change has no measured gain here. Two seconds remain, while node 1 takes part in 60 elections and changes of voters with a third of a core.
Two later runs at full size, with the pacing interval, had no stall; their slowest writes took 2.1 and 1.9 s.

## 0.4.0 in the simulator

Twelve simulated nodes of 0.4.0 ran at a tenth of the load, and one stayed down for 30 s. The failover's slowest write took 478 ms, and none took over 44 ms afterwards.
With a survivor of its pairs limited to a tenth of a CPU, writes took up to 845 ms before the crash, 1,320 ms in the failover, and at most 781 ms afterwards.
So neither the protocol, with its removal of the voter and its change of metadata, nor a slow voter alone stalls writes there. The simulator has no sockets and no `NodeLoop`, so it cannot confirm the cause above.

## Wrong guesses

| guess | finding |
| --- | --- |
| The metadata change that marks the node `DOWN` holds acknowledgments back. | It does, but only until a neighbor has sent the delta. The stall also needs load. |
| Write relays | Clients use them from 150 nodes on. |
