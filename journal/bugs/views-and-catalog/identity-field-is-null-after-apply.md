# An event's id or time was null in its new field

**Found by** an independent tester (a model). **Fixed.**

An `apply` can add a field that has the name of `event_id_field` or `event_time_field`. For about 300 ms afterwards, events were stored with a null in it.
A client marks a write for a catalog check only if an event has an unknown name, and it knew these two.

A leader now refuses a write whose schema lacks such a field, and the client encodes the event again from its record. If the new time field is a string,
such an event gets its time as ISO 8601 in UTC, since the record does not have the sender's text.

One replica of a partition may still lack a successful `apply`, for about a round trip. If it led, it accepted the outdated write.

| option | verdict |
| --- | --- |
| Check the catalog for every write | It adds a round trip to every decision. |
| Refuse such an `apply` | It breaks a documented use. |
| Followers ignore an outdated leader | Its entry stays in its log, and commits once it has the catalog. |
| **Such an `apply` succeeds only once every partition's leader has it** | Chosen. If a replica has not confirmed the version, the others must report, at that version, a leader that has. Any later leader hears of it in a vote, and appends only once it has it. |

The cost: once a stream has such a field, an `apply` reports `UNAVAILABLE` while a partition with a silent replica has no leader that reaches the metadata leader.
The expected failure wrote before the `apply` had returned, which nothing promises. Two tests with a mutation each replace it.

A later review listed that earlier write as a suspected bug. It is none: an event that is concurrent with an `apply` may take effect before it, and every event from before it has null in a new field.
The catalog check for any other new field also covers only commands that have succeeded.

Checked by a review (a model): that holds. "One meaning" covers only events that are sent after `apply` has succeeded, and the earlier write equals one that arrived before the command.
