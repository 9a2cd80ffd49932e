# A derived id changed when the event time became a field

**Found by** an independent tester (a model). An import with `--event-id-from` counted twice if it was repeated after the event time had become a `string` field.

**Cause.** The id covers the stored time: epoch milliseconds, or that field's text. Both ids are released, so always using either would double other imports.

**Fix.** Fields are only appended, and keys are fixed. If the time's field precedes a key or one of the id's fields, every such import had it, and the text is
right. Otherwise `backfill` refuses before the first row, until `--event-id-time` selects the form. The time at which the field was added would not settle it,
since a file may have been imported before or after that.

**Cost.** A stream that has had the field from its start, but declared last, needs the option too, since a client's catalog does not say when a field was added.

**Test.** `EventIdDeriverTest`, which also pins the three released encodings.
