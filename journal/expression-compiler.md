# Expression compiler

## Problem

A replay has about 100 ns for each event, and evaluates every `where` and `value` within it. Replicas must compute equal
results, and the author of a pipeline file must get either SQL's meaning or an error.

## Parsing

| option | result |
| --- | --- |
| JSqlParser 5.4 on the raw text | Rejected. It reads `a // 2` as `a` and a comment, and its `Expression()` rule stops without an error before `IS TRUE` in `a > 1 IS TRUE`. |
| JSqlParser without complex (backtracking) parsing | `CASE WHEN a THEN b > 1 ...` and `CAST(a > b AND p AS ...)` are syntax errors. |
| The same, on a normalized text (chosen) | A tokenizer refuses unknown syntax, replaces names and literals with placeholders, and parenthesizes the parts of `CASE` and `CAST`. Reserved words such as `order` work as field names. |

## Evaluation

Each expression becomes one Janino class, with a null flag and a value in locals for each node. An interpreter was not
built or measured. The figures come from a plain timing loop, not JMH: 10 million evaluations over 4,096 decoded records,
four expressions through one call site, on a shared AMD EPYC machine with Temurin 25. Each cell has three runs, in ns; the
two builds ran alternately.

| expression | `Arrays.compareUnsigned` (chosen) | byte loop below 8 bytes |
| --- | --- | --- |
| `approved` | 6.1, 10.8, 10.5 | 6.1, 3.5, 6.6 |
| `amount * 1.0 / nullif(amount % 100, 0)` | 14.2, 12.6, 13.4 | 7.2, 7.3, 14.1 |
| `country <> 'US'` | 22.5, 19.6, 20.5 | 13.9, 12.2, 19.9 |
| `approved AND amount > 5000 AND country IN ('GB', 'DE', 'BR')` | 29.9, 28.5, 30.7 | 22.0, 16.2, 27.6 |

The byte loop looked faster, but the first two rows compare no strings and moved as much. The difference is within the
machine's noise, so the loop was removed.

Checking the last expression took 2.7 ms and compiling it 9.5 ms (means of 100, before the JIT had warmed up); the first
use in a JVM took about 250 ms for each. So `apply` only checks expressions, and loads no class.

## Comparison with DuckDB

`DuckDbComparisonTest` found one defect, the `CAST` syntax error above. No value differed in 1,500 random expressions on
six rows each. What differs is which operands are evaluated: DuckDB skips the siblings of a constant null, so `b / (0 % 0)`
with a null `b` can be null there and is an error here. Passing rows as query parameters made every input such a constant,
so the test reads them from a table. It accepts an error that DuckDB's result lacks only if DuckDB fails on one of the
subexpressions by itself.

## Changes to an existing stream

Allowing a longer retention was the first plan. But a new version could then use a window that reaches into deleted
history, and become `READY` with counts that are too low. A new key has the same fault, since history has no records for
it. Both are refused.
