# An interrupted pipe stored a partial CSV row

**Found by** an independent tester (a model). An exporter died within a row's last cell, and `backfill` stored 2500 for 250000, with exit code 0. The repeated
import could not correct it, since the stored copy wins. c74e9a4 has the same fault.

**Cause.** CSV's last row needs no line ending, so the partial row was valid.

**Fix.** From a pipe, a last row with no line ending is rejected. That includes a gzip pipe, since `exporter | gzip` completes the gzip data.

**Cost.** A complete row with no line ending is rejected too, and the error says how to import it.

A regular file keeps the old rule. A truncated one has the same bytes as a complete file of other rows, and many exporters write no final line ending.

**Test.** `AmbiguousTextTest#lastRowOfAPipeNeedsALineEnding`. The input of `pointIsAmbiguousBesideADecimalComma` gained a final line ending.
