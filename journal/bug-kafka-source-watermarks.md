# Two faults of a Kafka source's watermark

An independent tester (a model) found both.

**A slow node clock discarded heartbeats.** With the producer's node 10 minutes slow, every key was refused. `ProduceDecoder` compared a
heartbeat with the local wall clock, and ignored it as over 5 minutes ahead. It now uses cluster time. `ProduceHandlerTest` shows it.

**KafkaJS reorders unawaited sends, and this is open.** After a failover, 33 of 198 `FRESH` answers lacked an event that their bound covered. KafkaJS 2.2.4
gives a failed batch's sequence numbers to the next `send()`. The new leader thus receives exactly what a producer that never had the failed
batch would send, and the only node that saw that batch is cut off. No rule can hold the watermark for one and advance it for the other. Distrusting
a producer after its first late event would come after the wrong answers, and make one late event an outage. The manual now tells KafkaJS users to await each
send, and `ProduceHandlerTest` has an expected failure.

A second review confirmed the proof. Holding the watermark after each new connection would not be sound either: the producer chooses how long it retries,
and any hold over 2 s would make every correct source stale at each failover.
