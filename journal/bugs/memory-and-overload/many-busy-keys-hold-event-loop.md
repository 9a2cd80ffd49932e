# One request for many busy keys held an event loop

**Found by** a review, from reading. A unit test on a manual clock reproduces it: 1,000 rows of 5 ms held the loop for 5 s.

**Cause.** `LargeAnswerBudget` measured a row's CPU time only at its second slow evaluation, and deferred it only from its third. Different keys each had two free evaluations.

**Fix.** After a slow evaluation of an unknown row, the next 16 are measured and charged, whatever their rows. If such a row exhausts the budget,
the [similarly large rows](cheap-key-refused-beside-busy-keys.md) of its view wait for a permit or an idle slice, until the budget has refilled. A row that is already known to be costly delays no other.

**Cost.** A descheduled thread causes 32 more readings of the CPU clock.

**Limit.** The evaluations go unmeasured if over 16 cheap ones separate the costly ones.

**Test.** `LargeAnswerBudgetTest`.
