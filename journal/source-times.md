# Source times, truncated copies and overlapping segments

## Source times in history

**Problem.** The order of future-dated events needs each record's source time, and sealing discarded it.

At the upgrade, one replica can have a record in its WAL, with a source time, while another has sealed it without. Using
the WAL's would make them answer differently. So a new flag marks the batches whose source time counts, and all earlier
records have none anywhere. An upgrade offset for each partition would do the same, but every reader would need it.

A block stores source times as differences from the event times, or as predicted from the offsets, whichever is smaller.
A replay reads the column only in sections that have a future-dated record.

## Truncated and conflicting copies

**Problem.** A warehouse copy with its time cut to seconds counted twice, and a different event under a used id was
discarded with no sign.

Filters now hash the second of the event time. Earlier filters hash the exact time, and 1,000 probes at 0.15% would
nearly always hit. Such a lookup reads the key's blocks instead, and has the segment rewritten. Rewriting all history at
the upgrade would take about 80 core-hours a node.

To compare fields, the table of recent ids could point to the stored record, or hold a hash. A pointer makes each resend
after a failover read history. The table has a 32-bit hash, which grew a slot from 16 to 20 bytes. Taking 16 bits from the
identity instead would lose an event to a collision about every two years on the busiest partition.

## Overlapping segments

**Problem.** After an outage, retention rewrote one copied segment without end.

Coverage chose the file that reached furthest, so the rewrite of part of a file never replaced that part. Now the highest
sequence number wins at each offset, and a file is deleted when it supplies none. `SegmentSetTest` compares that with a
model.
