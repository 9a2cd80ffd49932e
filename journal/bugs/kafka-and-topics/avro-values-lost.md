# Avro values were null, misread or rejected

**Found by** an independent tester (a model). **Fixed.**

Adding a renamed field's new name made its former field null. A decimal with an incomplete logical type stored 123.45 as 9.0. Debezium's `MicroTimestamp` made every record invalid.

**Cause.** A field had one name, and only the logical types that Avro's library accepts were applied.

**Fix.** A field fills every stream field that its name or an alias matches. `AvroValues` reads the annotations itself, and bytes of an unknown annotated type are no text.

**Failed attempt.** Converting Debezium's timestamps in every field changed a running stream's unit at the upgrade, as an independent tester (a model) showed. Only the event time is converted.

**Test.** `AvroParserTest`.
