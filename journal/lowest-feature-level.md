# The lowest feature level

## Problem

Release 0.4.0 had 27 comparisons with feature level 4, so that it could run beside 0.3.0. Release 0.5.0 upgrades node by node only from 0.4.0, but must open the data of every release.
A starting node cannot tell from a stored level of 3 whether all nodes were stopped, or its peers still run at that level.

## Decision

A node runs at level 4 or above, and says so in each frame. It refuses the frames of a peer at level 3, so the restart rule keeps it out of that peer's groups.
The metadata keeps its stored level until the first delta after a full stop, which records the new history id. That delta precedes every write.

| option | why not |
| --- | --- |
| Read a stored 3 as 4, as 0.3.0 did with lower levels. | A node beside a level-3 cluster could store 4 under a version that has 3 on its peers, and 0.4.0 would then write formats that they must not. A backup would also lose its level, by which `TailRepairer` knows that 0.3.0 may restore it. |
| Run at level 3 until a leader raises it. | That keeps every branch. |
| Exit on meeting a level-3 peer. | One node that was not stopped would end all the others during a full stop. |

`finalize-upgrade` only ever set the level. The planners that follow from it, for exact sums, the store's identity and added keys' empty values, are unchanged.

## Check

`DataCompatibilityTest` starts all 15 archives, and restores five backups. Simulated nodes can no longer write level 3, so `ThirdLevelData` removes the later properties from a stopped cluster's catalog.
The tests of records that only level 3 wrote are gone, and the archives cover their reading.

With real processes, a 0.5.0 node beside two of 0.4.0 at level 3 stayed unready, and named both remedies. Release 0.4.0 then started on its data, and finalized the upgrade.

The `upgrade` drill with `--previous-checkout` went from 0.4.0 to this release, back, and forward again, under the Java client of 0.4.0 at load factor 0.1. Its checker found no violation in 649,434 events, and no write was refused.
It failed its expectation that every decision is fresh: 1,775 of 129,050 were late, also without a fault, on three CPUs that ran other tests meanwhile. It has not run on quiet CPUs.
