# Protobuf values were silently null or misread

**Found by** an independent tester (a model). **Fixed.**

A map in Confluent's `map_entry` form, a proto2 group, an extension and a `Struct` filled no field, and an escaped default was misread. A message index that counted map entries selected the wrong nested message.

**Cause.** The conversion from text dropped what it did not know.

**Fix.** `ProtobufText` converts these, and fails on a group in an `extend` block, which Wire's parser drops. Serializers disagree on whether an index counts map entries. Where that matters, the first candidate that declares all of the payload's fields wins, starting with that of Confluent's Java serializer.

**Cost.** A path into a `Struct`'s own layout, such as `x.fields.k.string_value`, becomes `x.k`. Two sibling messages with equal wire layouts stay ambiguous.

**Test.** `ProtobufParserTest`.
