# An invalid record that a topic's reader stored after an erasure kept the key

**Found by** an independent tester (a model). After a restore, the reader read an invalid record again, and `rejected` showed the erased key in `before.card_id`. A record in the topic's backlog during `erase` did the same.

**Cause.** A batch searches the records whose log append time is before its last erasure. Later ones lose only their key fields, since a search would delay the seals.

**Fix.** The reader searches a record before it stores it, if its Kafka timestamp is absent or not after the last erasure's id. A restore numbers its erasures from its own time, so that includes every record from before it.
While the import of erasures is pending, the reader stores no invalid record. The search has its own thread, and invalid records hold no barrier.

**Rejected.** Marking each later segment with an invalid record as not erased would make replays and `COMPLETE` wait for rewrites, for as long as such records arrive.

**Cost.** A reader that is behind the last erasure stores invalid records more slowly: binary data takes one hash for each byte and key length. Once its memory is full of them, valid records wait too.

**Test.** `TopicIntegrationTest#invalidRecordThatIsReadAfterAnErasureLosesTheKey`

## The Kafka port

A review found the same for a record in a producer's buffer during `erase`, and a test reproduced it. The port now applies the same rule (`InvalidRecordSearch`). A record with a later timestamp is no earlier data, and loses only its key fields.

**Cost.** The valid events of that write wait for the search, and so does the producer's connection.

**Test.** `ProduceHandlerTest#searchesAnInvalidRecordUnlessItsTimestampIsAfterTheErasure`
