# `backfill` stored wrong values from a pipe before it reported the error

**Found by** a review of [the checks of text files](backfill-misreads-text.md), which ran only for regular files.

**How it showed.** If a pipe's first decimal comma came after 1 MiB, an earlier `1.250` had been stored as 1.25, though it may mean 1250. Damaged gzip data can
decode to other digits before its checksum fails. A repeated import cannot correct either, since the stored copy wins.

**Fix.** A pipe that needs two passes is copied to a temporary file with mode 0600, which is deleted once it is open. That is a gzip pipe, or CSV for a stream
with a `double` and no `--decimal-mark`. Other pipes are streamed as before.

**Cost.** Temporary space for the whole pipe, and no row is imported before the pipe ends.

**Tests.** `AmbiguousTextTest`. Its `decimalCommaAfterTheSampleEndsTheConvention` had required the late error, and now requires a regular file's result.
