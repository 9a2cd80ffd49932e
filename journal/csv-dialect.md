# Settling a file's dialect

## Problem

`backfill` guessed three things from a file's cells: whether a line above the header is a title, which decimal mark each file has, and
whether a damaged header repeats the first. Independent testers (models) broke each guess, and each repair added a rule that they broke
again. The last ones made a remark `1,5 l bottle` count as evidence while `Euro 12,50` did not, and took `%amount` for `amount`.
Backslash escapes were stored as text, and Parquet's `INT96` was always read as UTC.

## Options

| question | option | result |
| --- | --- | --- |
| Titles | Classify a line by its dates, ids and keys | Deleted. A title and a row can have equal cells. |
| | The header is always line 1 | Declined: a one-cell title cannot be a row, and spreadsheets often have one. |
| | Skip one-cell lines; otherwise stop and name `--skip-lines` | Chosen. |
| Decimal mark | Votes of each column, in each file | Deleted. A dataset's part with only `1.250` was read 1,000 times too low. |
| | Read `1.250` as 1250 once any file has `12,50` | Declined: one mistyped cell would multiply every three-decimal amount by 1,000, with exit code 0. |
| | Scan the whole import. Number fields prove a mark; a decimal comma elsewhere only withdraws the default | Chosen. Wrong evidence now causes a rejection that names the option, never a value. |
| Backslashes | Reject every string that has one | Declined: paths and JSON in RFC 4180 files are common. |
| | Reject a string only if an escaping exporter could have written it | Chosen. `\\server\share` has `\s`, which none writes. |
| | The CSV library's escape character | Used for `--escapes all` only. It reads `\N` as `N`, and would turn Spark's unquoted `C:\temp` into a tab, so `BackslashFilter` runs first. |
| `INT96` | Always apply `--time-zone` | Declined: it would shift Spark's times, which are in UTC. |
| | Use the writer's metadata, and otherwise require `--time-zone` | Chosen. Arrow records the zone in a FlatBuffer, which costs 230 KB of libraries. |

A header with text before its first name now ends the file, like any later header that renames a column.

An independent tester (a model) found three silent errors in the first version. `\N` became an empty cell, so empty strings became null too. A quote
within an unquoted cell inverted the escapes of all later rows. Rows with another delimiter counted as one-cell titles.

## What remains a convention

An import whose only fractional amounts look like `1.250`, with no semicolons and no decimal comma anywhere, is read with a point. A
German file with only whole amounts has the same bytes. Refusing it would refuse every ordinary file of three-decimal numbers from 1 to 999.
