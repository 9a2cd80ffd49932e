# A field that named a Struct's messages became null

**Found by** an independent tester (a model). **Fixed** before the release.

Release 0.3.0 read a Protobuf `Struct` as `attrs.fields.channel.string_value`. After an upgrade, that field was silently null.

**Cause.** `ProtobufParser` gave only the JSON form, `attrs.channel`.

**Fix.** It also looks up each field of the stream that ends in a field of `Value`. A stream can use both forms.

**Cost.** One pattern match for each field and record, if the schema imports `struct.proto`.

The JSON form of such a value then counted as an unknown field, and rejected its record under `on_unknown_field: reject`. The parser now omits it unless the stream names it.

**Tests.** `ProtobufParserTest.fillsFieldsThatNameTheMessagesOfAStruct` and `memberOfAStructThatFillsAFieldIsNotUnknown`.
