# A cold cluster under full load

## Problem

[Twelve cold machines](twelve-machines-day-35.md) met the full load while three replays started, and refused writes for 50 s.

## Cause

The timelines show that only one generator of ten had refusals: the one that sends the busiest merchant, at over 1,400 events a
second. Another had acknowledgments within 0.5 s from the fifth second on. So the limit was one key's path, not the cluster.

1. With 1% late events, every full batch of a busy key has one. The leader defers the key's records from there on.
2. The client resent them on its deferred writer, and then returned the key to the main writer. Each batch of 256 KiB thus took
   two round trips and two lookups, and each deferral moved the whole backlog between two queues.
3. Cold nodes had round trips of 300 to 400 ms, and cold lookups. By calculation that leaves about 2,000 events a second, too
   few to drain a backlog. A full write buffer then blocks the producer's other partitions too.

## Change

A key stays with the deferred writer while its waiting records include a late one, and a live batch may have 1 MiB.
`BusyLateKeyTest` sends one key at 48,000 events a second over a 40 ms round trip, and at 12,000 over 100 ms. It fails without
either change. Keeping a key there until it has no records left is simpler, but any busy key would then wait for other keys' lookups for good.

## Replays and cold code

Three 2-core machines with day-35 rows and TLS got the full load about 10 s after they were ready. One producer sent one merchant
at 2,250 events a second. The generator was cold too. Each row is one run of 51 s.

| build | replays | slowest acknowledgment | late decisions | refused writes |
| --- | --- | --- | --- | --- |
| before | uncapped | 3.8 s | 9,298 | 0 |
| before | none | 2.1 s | 3,775 | 0 |
| after | uncapped | 0.8 s | 510 | 0 |

Starting replays doubled a cold node's stall. The last row also has the [cheaper JIT compilation](restart-time.md), preloaded
rows and the new admission control, so it is not the client change's own gain. **The refusals were not reproduced on three
machines,** so their cause rests on the timelines, the calculation and the simulator.
