# An Avro record that starts with `{` was stored as invalid under `format: json`

**Found by** a review of the [hold for later fields](../backup-and-restore/restored-topic-drops-later-field.md). A restored topic has its backup's `format`, so only the wait for a schema of that type protects a later format's records.

**Cause.** A payload that started with `{` was taken for broken JSON without a look at its schema. Avro encodes the int -62 as that byte.

**Fix.** Every prefixed value that is no JSON event needs its schema's type. Only the prefetch still skips `{`, so valid JSON never reaches the registry.

**Cost.** Broken JSON behind a schema id waits while the registry is down, as a binary value does.

**Test.** `ValueDecoderTest#waitsWithAWrongFormatIfTheAvroPayloadStartsWithABrace`.
