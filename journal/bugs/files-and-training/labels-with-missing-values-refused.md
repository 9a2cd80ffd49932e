# Labels that 0.3.0 read were refused or retyped

**Found by** an independent tester (a model). `NA` in a second `long` key, or a bare `NaN` in JSON Lines, failed `training-set`. One `-0` made a CSV column text.

**Cause.** Since labels [use the import's readers](labels-changed-or-refused.md), every key was converted, and JSON was strict. `LabelType` had no pattern for `-0`.

**Fix.** An invalid key is ignored if the row has a valid one. Labels may have `NaN` and `Infinity`, and `NaN` as an id or key is a missing value. `-0` is an integer.

Seven layouts were refused as well. The earlier reader was not restored, since it changed values silently.

| layout | fix |
| --- | --- |
| A JSON array, or objects of several lines | `JsonDocumentSource` splits them with the JSON parser. Only labels use it: an import must find the next row after a syntax error. |
| A quoted heading with a line break | The header is a CSV record instead of a line, unless the quotes would enclose a row. |
| Rows with a trailing comma | Accepted if every row has it. In one row, an unquoted comma before an empty last cell looks the same. |
| A repeated key column, or names that differ only in case | The later one passes through with the suffix `_1`. |
| A repeated heading with CRLF inside, one with many commas, objects with no line break between them, and trailing commas in JSON | A tester found these after the first fixes. Headings' line breaks are normalized, only a line with a date's digits in the time column can be a row (counting the whole line's digits, first one and then six, refused valid headings), and all labels but exports use the JSON parser. |
| Brotli Parquet | The codec is a dependency now. |

**Cost.** Three more jars in the package.

**Tests.** `IrregularLabelsIntegrationTest`.
