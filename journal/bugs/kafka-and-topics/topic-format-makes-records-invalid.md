# A topic's format made valid records invalid

**Found by** an independent tester (a model). **Fixed.**

An `apply` that omitted `format` switched Avro to JSON. An Avro topic made the Kafka port's JSON events invalid. A nested `id` beside `_id` was invalid, although an exact name wins.

**Cause.** `TopicCompiler` used the default for an omitted setting, `ValueDecoder` required a schema id, and `InputMapping` knew exact names only at the top level.

**Fix.** An omitted `format` or `start` keeps its value, and an omitted `name` no longer stops a reader silently. A value with no prefix is JSON. Nested paths can be exact.

**Cost.** A change from a topic to the Kafka port alone needs `topic: none` first.

**Test.** `TopicCompilerTest` and `ValueDecoderTest`.
