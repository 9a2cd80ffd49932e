# The metric of missing history was 0 too early

**Found by** an independent tester (a model).

**Symptom.** `history_missing_offsets` was 0 on an emptied node that had copied nothing, so an operator could empty a second disk.

**Cause.** It sums the gaps of the replicas that the node knows, and a starting node knows none.

**Fix.** It is NaN instead of 0 until the node has been ready.

**Cost.** A sum over all nodes is NaN while one starts.

**Test.** `MissingHistoryMetricTest`.
