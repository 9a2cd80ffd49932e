# Parquet files were misread, or ended the command

**Found by** independent testers (models), a review, and a test that flips one bit in each byte of a file.

| input | effect | fix |
| --- | --- | --- |
| Concatenated files | The last footer was applied to the first file's data. | Refused. Only as many bytes as the footer leaves unexplained are searched for a file boundary. |
| A damaged footer | No rows, and no error. | The row counts of the footer, the row groups, the pages and the reader must agree. |
| A page that exceeds its chunk | The library looped forever. | `ParquetChecks` reads the page headers first. |
| `BIT_PACKED` definition levels | The library never reads that header field. | Refused. |
| A chunk over 2 GiB; a damaged first page | An unchecked exception, with no file name or summary. | An error of that file. |
| `fee{amount}` before `amount` | A projection of a plain name selects the first leaf with that name. | A trailing dot makes it a path. Reading by index did not help. |

The footer's list of encodings was the first test for `BIT_PACKED`, but writers list it for levels that a column does not have.

**Cost.** Page headers are read twice, through the library's internal classes, so a new version may need changes here.

**Test.** `ParquetSourceTest`. Its large chunk and `BIT_PACKED` page are edited metadata, not such data.
