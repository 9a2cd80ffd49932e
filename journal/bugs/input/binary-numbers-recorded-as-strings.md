# An erasure took the numbers of an invalid binary record for strings

**Found by** an independent tester (a model). Both effects were regressions from 0.3.0.

- After `COMPLETE`, an Avro or Protobuf record still had the key as a `double` or decimal in a `string` key field.
- Erasing card 4711 overwrote another card's record that had an `int32` quantity of 4711.

**Cause.** `DecodedProperties` recorded every number but a `Long` as a JSON string. So `4711.0` counted as another valid key, and the quantity as text.

**Fix.** Every finite number is recorded as a number, and follows the rules for JSON. A second tester found that a `double` of 8 digits or more stayed in an unknown property, since its text has an exponent.
The search now includes such a number's digits, in JSON too.

The tester also saw a key of under 8 bytes stay as a word in a string of over 4,096 characters, or in properties beyond 32 KiB. Neither was recorded, and nothing said so.
A long string is now recorded if it fits. Otherwise the properties are marked as incomplete, and the batch searches the value for whole words.

**Limit.** A record keeps the properties with which it was stored.

**Tests.** `InvalidRecordEraserTest`, `ValueDecoderTest#erasureTreatsEveryBinaryNumberAsANumber` and `#erasureFindsAShortKeyInALongBinaryString`.
