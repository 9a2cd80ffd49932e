# Reads of many busy keys get a cheap key of their view refused

**Found by** an independent tester (a model). **Open.** Beside three requests for 900 busy keys with 24 `top_k` features, another client's read of a key with no events was refused after 1 s as "slow to compute". 0.3.0 refused more, in all views.

**Cause.** Once new costly rows have used up the event loop's budget, `LargeAnswerBudget` counts every row of their view as costly.

**No fix was tried.** A row's encoded size could admit the small ones.

**Test.** `LargeAnswerBudgetTest#manyDifferentCostlyRowsDeferNoCheapRowOfTheirView` is expected to fail.
