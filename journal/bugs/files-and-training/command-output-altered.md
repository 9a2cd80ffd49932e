# Commands printed lossy or unsafe output

**Found by** independent testers (models).

| effect | cause | fix | test |
| --- | --- | --- | --- |
| `rejected --clear` deleted the only copy of a binary value. | The text format masks bytes. | It adds base64 for any value that is not printable ASCII. | `RejectedRecordsCommandTest` |
| A warning preceded `backfill --json` with a small heap. | The JVM logs to standard output. | Commands log to standard error. | `LauncherTest` |
| `get` printed U+009B and U+202E. | JSON escapes only C0 controls. | Control and format characters are escaped. | `GetCommandTest` |

The rejected store has never held a record's Kafka key or headers, and still does not.
