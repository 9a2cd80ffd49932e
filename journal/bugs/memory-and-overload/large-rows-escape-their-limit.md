# Large rows escaped their limits

**Found by** a review. It was reproduced in a unit test, and not on processes.

**How it showed.** A row whose sections grew in separate merges exceeded the row limit, by a factor of up to its number of streams.
A read then decoded all of it.

**Cause.** `RowState` measured only the sections that an update had decoded.

**Fix.** If decoded and encoded bytes together exceed the limit, the row decodes the rest, removes what has expired, and applies the
limit. A workspace no longer reuses the sections of a large row, each of which could keep another row's memory. The load of a large
row [reserves its heap](folds-exhaust-heap.md), since every view could have one in progress.

**Rejected.** Counting the encoded lengths alone. Expired values of an idle stream would make a small row oversized.

**Cost.** Such a row is now refused, as the manual says. A section that is far larger decoded than encoded still counts in full only
once it is decoded.

**Test.** `LargeRowHeapTest`.
