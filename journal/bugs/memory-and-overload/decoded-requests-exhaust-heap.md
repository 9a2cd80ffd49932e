# Decoded requests exhausted the heap

**Found by** an independent tester (a model). A review found the last two sites below.

**How it showed.** One write within the limits ended a node, and its resends the others: ignored nested objects, 100,000 events with 16
keys and 1,024 fields, or a Kafka record with 16 million headers. So did 360 producers with compressed backlogs.

**Cause.** Every limit counted bytes on the wire. Decoded, they took up to a hundred times as much, and far more with compression.

**Fix.** HTTP and Kafka writes count what they allocate in `RequestMemory`, and wait undecoded for it. A request that outgrows its
estimate when memory is short releases everything and decodes again later, so none waits while it holds memory. One above a third of the
heap gets 413 or `RECORD_LIST_TOO_LARGE`. Most of the amplification is gone too:

- A nested object stays text until a field needs its members.
- An event with unknown names keeps its text for a later encoding, and no copy of its maps.
- `KafkaRecord` skips headers. The library's readers either create them or skip the value too.
- `ProduceAccessor` ends the parsing of a request with millions of topics or tagged fields.
- At most 16 MiB of invalid records wait for the metadata leader. They could exceed the limit of a peer frame, which halted the node.

**Rejected.** Writing an oversized request in pieces. The 1.7 GB of records in the second case cannot commit within the request's 5 s, so
its resends would never end.

**Cost.** Under memory pressure a compressed request is decoded more than once. Writes that wait for a stalled partition hold their
memory for up to 5 s, and can delay other large writes. With a heap under 1 GiB, a node buffers less than 128 MiB of HTTP bodies.

**Tests.** `RequestMemoryTest`, `RequestHeapTest`, `ProduceHeapTest`, and `RejectedStoreSimulationTest.limitsTheRecordsThatWaitForTheLeader`.
