# Small defects of `backfill`, `get` and the Kafka listener

Found by an independent tester (a model).

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A running import dropped a field that `apply` had added before the file was opened. | It kept its first schema. | Each file fetches the current one. The client's cached one, tried first, was up to 5 s old. | `InputIntegrationTest` |
| `get` printed a failed feature as a plain `null`. | It ignored `feature_errors`. | It prints the error. | `GetCommandTest` |
| A Kafka value with a byte-order mark was invalid, though HTTP accepts it. | Only HTTP skipped it. | Both do. | `PipelineChangeTest` |

## Open: a derived id changes with the type of the event time

`--event-id-from` hashes the event time as epoch milliseconds, or as text if the stream declares it as a `string` field. So an import that is
repeated after that field was added counts its rows twice.

Both ids are released. Always hashing the milliseconds would double the repeated imports of every stream that had the field from the start. Telling
the two apart needs the time at which the field was added, which a client's catalog lacks. `EventIdDeriverTest` is the expected failure.
