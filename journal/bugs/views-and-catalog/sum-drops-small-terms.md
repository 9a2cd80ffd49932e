# A sum of doubles dropped small terms

**Found by** a review. 1e100 + 1 + 1 - 1e100 was 2 in 0.2.0, and 0 in 0.3.0.

**Cause.** A [reproducible sum](../../reproducible-sums.md) keeps three bins of 62 bits, so that a bucket has a fixed size.

**Fix.** `ExactSum` tests whether a term or a merge would drop a bit, and then adds it to a `BigInteger` beside the bucket. A page allocates that space at its first such term, so replays still combine buckets.
The answer is the exact total, rounded once, so it does not depend on which terms went where. It equals the former answer wherever that had dropped nothing.

A replica that rebuilt a group would differ from one that kept its base. So only groups from an id in the catalog use it, from feature level 4, and the metadata leader [replaces](../../regrouping.md) the earlier ones in the background.

| option | why not |
| --- | --- |
| All 34 bins in each bucket. | Ten times the memory, for every sum. |
| The three highest bins that are not empty. | A third magnitude is still dropped. |
| Mark the feature as incomplete. | The exact answer costs little more. |

**Not changed.** `decayed_sum` keeps its bins, since its weights are rounded and have no lower limit. `stddev` does too: terms that small cannot change a variance that has the large ones.

**Cost.** One cell and one stored byte for each bucket with several values, and a test for each term; the time was not measured. After `finalize-upgrade`, one replay of each group with a `sum`, `avg` or `stddev`
of anything but a long field. Seed templates have format version 3, and must be written again.

**Tests.** `ExactSumTest` and `EvaluationRulesUpgradeTest`; `scripts/mutate evaluation-rules`.
