# `backfill` rejected rows that `export` wrote

**Found by** an independent tester (a model).

**Symptom.** The key `NA`, 1.125 beside the text `1,5`, and a double near 10^20 were rejected. An id lost its leading U+FEFF.

**Cause.** The import's checks for values that other programs alter could not know that a file was an export.

**Fix.** An export has a marker (`ExportMarkers`) that other readers ignore, and its values are read as they are. Trusting every quoted or typed string
would have dropped the checks for files from dataframes. In any CSV file, a double such as `1.2345678901234567e+16` now keeps its exponent, and is accepted.

**Cost.** A JSON line ends in a tab, and the first name of a CSV header is quoted. Exports of earlier releases still need the options.

**Test.** `FileCommandsIntegrationTest.backfillReadsRandomExportWithNoOption`, and `AmbiguousTextTest.doubleWithAnExponentMayBeRounded`.
