# An invalid record kept a padded or malformed key

**Found by** an independent tester (a model). At `COMPLETE`, `rejected` returned a card number that 0.3.0 had masked: padded with spaces, followed by `,0`, in `before.card_id`, or in the event time.

**Cause.** The [fix of the raw search](../erasure/erasure-searches-invalid-records.md) compared a key field only as a whole, although a malformed key is often why the record is invalid. It also took every unknown number beside a key field for a quantity.

**Fix.** A key field is compared without surrounding spaces, and a value that a `long` field refuses is searched for words. An unknown number is masked in a nested copy of the key field. A key of 8 bytes or more is masked in any unknown number, and in the event time.

**Not changed.** `tok:KEY` in a `string` key field is a valid key of somebody else, as `jo.anna@example.com` is beside `anna@example.com`. It stays, as in a valid event.

**Cost.** An unknown quantity of 8 digits or more that equals an erased key is overwritten.

**Test.** `InvalidRecordEraserTest`.
