# Small defects of `backfill`, `get` and the Kafka listener

Found by an independent tester (a model).

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A running import dropped a field that `apply` had added before the file was opened. | It kept its first schema. | Each file fetches the current one. The client's cached one, tried first, was up to 5 s old. | `InputIntegrationTest` |
| `get` printed a failed feature as a plain `null`. | It ignored `feature_errors`. | It prints the error. | `GetCommandTest` |
| A Kafka value with a byte-order mark was invalid, though HTTP accepts it. | Only HTTP skipped it. | Both do. | `PipelineChangeTest` |

A derived id also [changed with the type of the event time](../duplicates-and-order/derived-id-changes-with-time-field.md).
