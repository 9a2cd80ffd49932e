# Fan-out at the producer instead of a shuffle

## Problem

A payment names a card, a device and a merchant, and each has its own context.

## Options

**Shuffle.** Write the event once, and let processors forward it to the other keys' partitions. A
merchant's row can then receive events from any source partition, so its watermark is the minimum over
all of them. At 2,000 partitions, one paused partition makes every merchant and device stale. Watermarks
and data would flow between all pairs of nodes, and at about 200 µs of CPU for a small message, 99 peers
on a 10 ms tick would take two cores. A replay would need the shuffle again, and a key's order would
depend on arrival, so replicas could not fold independently.

**Fan-out.** The client writes one record for each key, to that key's partition. A key depends on one
log, so its bound does too, and replay is local to a node.

## Cost of the choice

- Kestrel Pay's mix (50% with three keys, 40% with two, 10% with one) writes 2.4 records an event.
- An event is not atomic across its keys. It is acknowledged when all have committed; otherwise the
  result is `UNKNOWN`, and the resend is removed as a duplicate wherever the first copy arrived.
- Event times are judged once, in the client, in cluster time. If each leader judged, an event at the
  edge of the 5-minute limit could be accepted for one key and rejected for another.
- An entity that is added to a stream later has no history until it is [rekeyed](rekeying.md).

The shuffle was not built: it cannot keep a stalled partition from affecting other partitions' keys.
