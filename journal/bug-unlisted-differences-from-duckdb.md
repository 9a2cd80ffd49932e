# Unlisted differences from DuckDB

**Found by** an independent tester (a model). The least long `% -1` was 0, and `' true'` could be cast to a boolean. DuckDB fails
on both.

**Cause.** Java's `%` does not overflow, and all casts shared one function that trims.

**Fix.** Both are evaluation errors. **Cost.** Stored features keep what an older release computed from such events, so replicas
can differ for those that arrive during a rolling upgrade, until a new version is replayed.

`b / (0 % 0)` with a null `b` stays an error, and is now listed. DuckDB's result depends on whether its optimizer sees the null as a
constant, so there is no one result to match.

**Test.** `EdgeCaseEvaluationTest.expressionFailsAsInDuckDb`.
