# A decision's second result for a key was below its first

**Found by** an independent tester (a model). One view fell back to a `latest` read at offset 2, and the next had the position at offset 0.

**Cause.** `PendingRead` compared only `latest` answers with the decision's previous result.

**Fix.** A position below that result becomes a `latest` read too. An answer that will be refused does not count as a result.

**Cost.** None.

**Test.** `DecisionPositionTest.positionIsNotBelowTheDecisionsEarlierResultForItsKey`.
