# Computed strings exhausted the heap

**Found by** a review, for folds. Reading that code showed the live path.

**How it showed.** Eight views of 250 computed strings, 40 partitions and heaps of 384 MiB: about 25 events of 8 KB ended all three nodes.
A replay of such views over 66 segments ended none, but its folds held several times their reservation in the simulator.

**Cause.** The projector of each group and partition kept the strings of its last event, up to 2 MiB. A fold has a buffer of that size for
each section, which its estimate omitted.

**Fix.** A projector drops its references after each event. A fold reserves the most that the buffers can take.

**Cost.** One store for each operand of an event. A fold with computed strings reserves up to 0.5 to 4.5 MiB more for each section, so it
makes more passes on a small heap. Neither was measured.

**Tests.** `StringHeapTest` and `UnreservedHeapTest#foldWithComputedStringsTakesFewerSegmentsAtOnce`.
