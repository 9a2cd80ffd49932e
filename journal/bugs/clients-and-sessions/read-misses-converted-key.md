# A read missed a key that its write had converted

Found by an independent tester (a model). Both reads were `FRESH` and empty.

| read | cause | fix |
| --- | --- | --- |
| `"000123"`, which a write had passed to a `long` key field | The write stored it under `123`, and the read used the text. | The client converts a read's key by the same rule. |
| `freshpipe get` of `jörg` with `LC_ALL=C` | The JVM replaced the undecodable bytes with U+FFFD. | The command refuses such a key. |

Rejecting the write would have broken producers that follow the input rules.

**Cost.** If a view's streams have both a `long` and a `string` field for the entity, the two store such a key differently, and its read is refused.

`/v1/locate` had the first mistake too, and named another partition.

Tests: `StoredKeysTest`, `GetCommandKeyTest` and `HttpApiIntegrationTest`.
