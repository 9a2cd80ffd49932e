# An erasure searched the raw bytes of invalid records

**Found by** independent testers (models). Erasing `card-10000` damaged the invalid record of `card-100001`, and erasing merchant 1250 an amount. A key with JSON escapes, or as an Avro `long`, stayed.
After erasures of 20 key lengths, invalid records made seals fall behind, and live writes were refused.

**Cause.** Each seal hashed every substring of each erased key's length.

**Fix.** `InvalidRecordEraser` parses JSON, and compares key fields as a whole. It uses the current catalog, so it covers added keys and the records of 0.3.0.
For Avro, Protobuf and values of several chunks, the decoding node appends the properties to the stored reason (`DecodedProperties`). The listing removes them, and masks key fields at once.
Only bytes of no known field are searched (`KeySearch`), and only in rewrites. A seal that meets a record from before the batch leaves its segment marked as not erased.

**What remains.** No search of undecodable bytes is both complete and exact: `1250` in such text can be a key or an amount.
Keys in event ids and other fields stay, as in valid events.

**Costs.** An invalid Avro, Protobuf or large record is decoded twice, stores up to 32 KiB more in each chunk, and is overwritten whole if it has the key.
An undecodable record that arrives after an erasure is searched only by the next batch.

**Tests.** `InvalidRecordEraserTest`, `ValueDecoderTest.recordsThePropertiesThatAnErasureCannotParse`, `ErasureTest.sealMasksTheKeyFieldOfALaterInvalidRecordAndSearchesNothing`.
