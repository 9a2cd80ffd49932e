# Unlisted differences from DuckDB

**Found by** an independent tester (a model). The least long `% -1` was 0, and `' true'` could be cast to a boolean. DuckDB fails
on both.

**Cause.** Java's `%` does not overflow, and all casts shared one function that trims.

**Fix.** Both are evaluation errors. **Cost.** Stored features keep what an older release computed from such events, so replicas
can differ for those that arrive during a rolling upgrade, until a new version is replayed.

`b / (0 % 0)` with a null `b` stays an error, and is now listed. DuckDB's result depends on whether its optimizer sees the null as a
constant, so there is no one result to match.

**Test.** `EdgeCaseEvaluationTest.expressionFailsAsInDuckDb`.

Two later leads needed no change. `substring` equals DuckDB's for every start and length from -8 to 8, with and without ASCII text.
`date_trunc` differs in a repeated hour, where DuckDB takes the second one: it truncates 00:30 UTC on 2026-10-25 in Berlin to 01:00 UTC, which is later. That is now listed, and `EdgeCaseEvaluationTest` has both.
