# An event's id or time was null in its new field

**Found by** an independent tester (a model). **Partly open.**

An `apply` can add a field that has the name of `event_id_field` or `event_time_field`. For about 300 ms afterwards, events were stored with a null in it.
A client marks a write for a catalog check only if an event has an unknown name, and it knew these two.

A leader now refuses a write whose schema lacks such a field, and the client encodes the event again from its record. If the new time field is a string,
such an event gets its time as ISO 8601 in UTC, since the record does not have the sender's text.

One replica of a partition may still lack a successful `apply`, for about a round trip. If it leads, it accepts the outdated write: `OutdatedCatalogTest` has the expected failure.

| option | verdict |
| --- | --- |
| Check the catalog for every write | It adds a round trip to every decision. |
| Refuse such an `apply` | It breaks a documented use. |
| Let such an `apply` succeed only once every partition's leader has it | Not built. It needs a new leader to confirm its catalog before its first append. |
