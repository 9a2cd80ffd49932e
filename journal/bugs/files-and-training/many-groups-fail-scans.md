# A key with many groups failed `explain` and training sets

**Found by** an independent tester (a model). **Fixed.**

With a heap of 512 MiB, one merchant with 220,000 cards in a `group_by` view failed the explanation of one card, and the whole training set.

**Cause.** A scan kept the row of every group of a key, whether or not a selected event read it.

**Fix.** A lookup folds only the groups that it reads. When a training set's key exceeds the limit, the scan continues in `EventBatch`es: it collects the rows that the next events read, and folds the key's history into only those. A batch whose rows still grow too large is retried with a quarter of the events. Dividing the groups by hash would not work, since one event reads different groups in different views. Positions are unchanged, so any replica of any release continues a scan.

**Cost.** Such a key's history is read once for each batch, so the time grows with the square of its groups.

**Test.** `PartitionScanTest.yieldsTheEventsOfAKeyWhoseGroupsExceedTheLimit` and `looksUpSomeGroupsOfAKeyWhoseGroupsExceedTheLimit`.
