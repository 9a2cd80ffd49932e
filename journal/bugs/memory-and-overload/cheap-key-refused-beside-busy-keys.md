# Reads of many busy keys get a cheap key of their view refused

**Found by** an independent tester (a model). Beside three requests for 900 busy keys with 24 `top_k` features, another client's read of a key with no events was refused after 1 s as "slow to compute". 0.3.0 refused more, in all views.

**Cause.** Once new costly rows have used up the event loop's budget, `LargeAnswerBudget` counts every row of their view as costly.

**Fix.** Only rows of at least half the stored size of the smallest such row count as costly. A smaller row that proves costly lowers that size.

That alone did not pass the tester's script. With cold CPU caches, the empty row itself sometimes took over 250 µs, and then counted as costly for a minute. So rows under 512 bytes wait only once they have used up the budget by themselves. Exempting them altogether failed `LargeAnswerTest`.

**Cost.** Beside costly rows, a read looks its row up once more.

**Test.** `LargeAnswerBudgetTest#manyDifferentCostlyRowsDeferNoCheapRowOfTheirView`.
