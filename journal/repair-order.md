# Repair and scrubbing at 2 TB a node

**Problem.** A replacement became a voter only with all history, so partitions had two running voters for hours. A busy
partition also gained files faster than its share of the scrub budget verified them.

## Voters first

A replacement without old history is in the same state as a voter whose disk was emptied, which was already safe. So it
votes at once. What had to change is the end of the move, when the former replica is deleted: the leader now reports it
only once all voters hold all history. An emptied replica has all of its own, empty history until it installs a snapshot,
so the leader also requires that it has caught up.

The alternative was to end the move early, and let a returning node ask its peers before deleting. But no peer would
copy from a node that has left the placement, so its files would help nobody.

## Copy rate

A copy reads 1 MiB, sends it, writes it and syncs, in turn. Eight partitions hid that, but the busiest has a third of
its node's bytes, and ends up alone. It now copies four files at a time.

`BusiestKeyBenchmark` emptied a node of one partition under 12,000 events a second. Thirty files of 41 MB arrived at 244,
241 and 381 MB/s, over loopback and without TLS. The sequential copy was not timed in this set-up, and neither was a copy
between machines.

**A mistake.** Urgent copies were parallel too, at first. But an emptied replica learns how far back the recent ids
reach only from the files that it receives, so it fetched up to three old files without permits. Urgent copies are
sequential again.

## Scrubbing

One budget serves the node, and the least recently verified file goes first. The manifest keeps the verification times,
or else a node that restarts weekly would leave files unverified by chance.

[A later drill](emptied-node.md) lowered a node's concurrent copies to two, with read-ahead.
