# A capped replay blocked faster ones

Found by an independent tester (a model), by reading. In the simulator, 20 views with `--max-rate 1` kept an uncapped view of 120 events from `READY` for over 30 s.

A fold takes at least one segment, and keeps its heap while it waits for the cap. Now, when any fold waits for heap, a capped replay cancels its folds, and
starts none while a replay with a higher cap has any. Cancelling alone was rejected, since the capped folds would take the heap again between the other's steps.

Cost: the capped replay waits, and repeats the work since its newest base. It still keeps superseded segments on disk until its task ends, unless free space is low.

Test: `FoldHeapTest#cappedReplaysReleaseTheHeapThatAFasterOneNeeds`.
