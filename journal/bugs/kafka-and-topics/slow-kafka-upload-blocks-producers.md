# A slow Kafka upload blocked a node's other producers

**Found by** an independent tester (a model), by reading. A unit test confirmed it.

**Cause.** A frame reserved its declared length from the node's 16 to 64 MiB, for up to 30 s, before any of it had arrived.

**Fix.** Its buffer doubles as bytes arrive, so it holds at most twice what was received. That alone could leave all permits with incomplete frames. So a frame
grows only while its whole rest would fit, and the one that grew last can always finish.

**Cost.** Up to two more copies of a large frame's bytes. An upload that stalls near its end still holds its bytes until its timeout.

**Tests.** `KafkaConnectionTest.slowUploadBlocksNoOtherProducer` and `incompleteUploadsDoNotDeadlock`.
