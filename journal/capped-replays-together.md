# Capped replays run together

## Problem

On day 35, a review measured three capped replays at 4.5, 0 and 0 million events a second, beside idle CPUs.
Each replay started up to nine folds, which all took heap while they queued for the cap. As soon as one waited for heap, [every slower replay was preempted](bugs/views-and-catalog/capped-replay-blocks-faster-ones.md) until the fastest had ended.

## Change

`RateCaps.divideHeap` gives each capped replay its smallest fold and an equal part of the rest. Uncapped replays together keep half. A replay is preempted only if its smallest fold does not fit.
One fold may always run, and a further one only within the share.

| case in `FoldHeapTest` | before | after |
| --- | --- | --- |
| Three replays of 300 events, capped at 10, 11 and 12 a second | They ran one after another. | All are `READY` within 34 s. |
| 300 events before every window and 20 within, capped at 10 a second | 32 s at the cap | Under 5 s, since skipped records need no permit. |

On real processes, three nodes had 12 partitions of the true day-35 size at 4% density, and heaps of 2,340 MiB. All three replays were capped at 520 times their live rates.
In one run of 80 s on four shared CPUs, their progress was 535, 544 and 564 times, with one late decision of 28,967.

## Options

| option | result |
| --- | --- |
| One fold for each capped replay, and no preemption | The review's prototype reached 95 to 98% of each cap. But one fold has one core, which is too little for a large node's cap, and 20 slow replays block a fast one again. |
| Shares alone | The first two replays sized their folds before the third was applied, and it waited for most of a 30 s step. A capped fold now takes at most a third of the heap of folds. |

## Locators

A `drop` freed the memory for all missing `RowLocator`s at once, and the review measured up to 0.9 core for them on unmetered threads. A shard now builds one at a time, as `MAINTENANCE` work.
The review's prototype of that class alone had 905 and 1,683 late decisions after a promotion, against 252 to 12,541 without it. It was not measured again.
