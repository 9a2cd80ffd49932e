# Twelve machines in three zones

## Questions

Release 0.3.0 had run only on one machine. There, nodes share their CPUs, page cache and disk, a lost node's CPUs go to the survivors,
and 32 cores cannot carry a card network's peak. So these questions need separate machines:

1. Do eight 2-core machines carry the load of twelve (36,000 events/s, 7,200 decisions/s) when a zone loses power, pauses or is cut off?
   How long does a restart take under that load?
2. Do twelve 8-core machines with 2,000 partitions hold 415,000 events/s and 83,000 decisions/s with `write`? If not, what is the limit?
3. How long does a replaced node take to full redundancy with an object store?
