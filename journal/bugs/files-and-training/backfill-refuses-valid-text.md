# `backfill` refused a multi-line address, and a padded gzip file

**Found by** an independent tester (a model), as regressions of [the checks of text files](backfill-misreads-text.md).

**Cause.** The check for stray quotes took any text with six digits, such as `Bengaluru 560001`, for a hidden row's time.
The gzip reader took trailing zeros for other data.

**Fix.** The text must start like a date or an epoch time, or match `--time-format`. Parsing it instead would accept `560001`,
and would let stray quotes hide a row whose time is invalid. Zeros after a gzip member are skipped if nothing follows them.

Commons Compress also refused an extra field that has no subfields, which gzip and c74e9a4 accept. `GzipMembers` removes the field from each
member before the library reads it. HTTP bodies had the same fault, and now use that class too (`RequestBodyTest`).

**Test.** `AmbiguousTextTest`.
