# `backfill` misread or skipped rows of text files

**Found by** independent testers (models). Each file gave wrong stored events, nearly always with exit code 0.

| input | cause | fix |
| --- | --- | --- |
| `IST` and `BST` stored as UTC, and `EST` in July as -04:00 | `java.time` maps a name to any one zone, whose rules were then applied. | `ZoneNames` collects the name's offsets over all zones. There must be one, or `--time-zone` selects it. |
| The pattern `HH:mm:SS` gave midnight | Time fields that did not resolve counted as absent. | The row is rejected. `HH:MM` is refused too. |
| Data after a gzip member was skipped | The JDK's stream ignores trailing bytes. | Commons Compress, which fails on them. A regular file is verified first, since a checksum follows its rows. |
| A second header in another order swapped columns | Only an identical header was recognized. | Each header binds the rows below it. |
| `1.250` beside `12,50` in a file with tabs | Only semicolons raised doubt. | `DecimalMarkDetector` samples the number columns. |
| Two stray quotes made one cell of the rows between | That is valid CSV. | A row is rejected if two of its lines are rows by themselves. |
| An extra cell shifted values if the last was empty | Trailing empty cells were not counted. | They are. |

Requiring evidence of a point in every file with tabs would have refused files that the manual accepts. Searching the raw
sample for a comma between digits would have taken an address for evidence.

**Cost.** A gzip file is decompressed twice, and a truncated one imports nothing. Rows that end in a delimiter which their header
lacks are rejected, since they look exactly like shifted rows. A CSV file is parsed twice if its stream has a `double`: sampling only its first MiB
left wrong rows stored before the error. A pipe is [copied first](pipe-stores-rows-before-error.md).

**Test.** `AmbiguousTextTest`.

The fix of zone names first took the id `CET` for a name under the pattern `VV` too, which lost summer time. An independent tester (a model) found that.
The tester also saw `--event-id-from` give a row in a directory `amount=-0.0` another id than c74e9a4, since the cell parser drops the sign of a zero.
A directory's double no longer passes through it.
Another (a model) found that `12,50 EUR` and `(12,50)` were no evidence of a decimal comma. The search now ignores what surrounds a number.
