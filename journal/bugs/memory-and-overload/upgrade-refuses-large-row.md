# A key that 0.2.0 served was refused after the upgrade

**Found by** an independent tester (a model). A row with 150,000 buckets of a `sum` and a `stddev` of doubles took half of the row limit in 0.2.0. After the upgrade its reads were `REFUSED` for the whole window.

**Cause.** [Reproducible sums](../../reproducible-sums.md) take 3.5 to 4.7 times the cells, under the same limit.

**Fix.** A list of over 8,192 such buckets keeps all but about 16 of its pages in their stored encoding, and decodes a page when it is read or changed.
A higher limit was no option: three heap shares each reserve two maximal rows.

**Cost.** In such a row, a read decodes the pages at its window's edge, and a late event may decode and encode 256 buckets. This was not measured. No format changes.

**Test.** `PackedBucketsTest`.
