# `backfill` ignored a decimal comma outside the number fields

**Found by** an independent tester (a model).

**Symptom.** In a file with tabs, `1.250` was stored as 1.25 with exit code 0, although an ignored column had `12,50`.

**Cause.** `DecimalMarkDetector` sampled only the stream's number fields.

**Fix.** It samples the other columns too. Any matching cell would have been too weak, since `10,20` can be a list. So the whole cell must be a
number, with at most a currency or percent sign. A column with a comma outside a number is text, and a number field with a value such as `12.5`
overrides all other columns. A string field is declared as text, so it needs two decimals.

**Cost.** A file whose only fractions look like `1.250`, and whose lists all look like `10,20`, needs `--decimal-mark`.

**Test.** `AmbiguousTextTest.decimalCommaInAnotherColumnIsEvidence`; `textInAnIgnoredColumnIsNoEvidence` has the valid files.
