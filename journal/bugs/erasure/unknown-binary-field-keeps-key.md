# An unknown field of an invalid Avro or Protobuf record kept an erased key

**Found by** a review, and reproduced in a test. A regression from 0.3.0. A record of another card, with the erased card in `old_card`, had it after `COMPLETE`.

**Cause.** The decoding node recorded only the properties that the stream knows. If those named every entity, the batch searched no byte of the value.

**Fix.** The node also records the unknown properties, which then follow the rule for JSON. That leaves arrays, fields that the schema lacks, and properties beyond 32 KiB.
So the batch also searches the value's bytes, and skips a match that lies within the encoding of a recorded value. A longer key or an equal amount therefore stays.

**What remains.** In those unrecorded bytes, an integer of up to 7 digits cannot be told from a quantity, or from a part of a `double`.

**Cost.** The stored reason is longer, within the same limit of 32 KiB. A batch searches every invalid binary record.

**Tests.** `InvalidRecordEraserTest#binaryValueLosesKeysOutsideItsRecordedProperties` and `#binaryValueIsMaskedByItsUnknownProperties`, `ValueDecoderTest#recordsTheUnknownPropertiesOfABinaryValueIfTheyFit`.

A review (a model) found that "What remains" holds for bytes that no schema describes. An array's elements have a name and a type, so the decoder could record them.
