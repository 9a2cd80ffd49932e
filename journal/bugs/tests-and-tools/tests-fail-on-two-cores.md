# Two tests failed on two cores

**Found by** a run of `.ci/run` on two cores, which took 81 minutes. Two further tests failed in it while a build shared those cores, and passed when they ran alone:
`DataCompatibilityTest.restoresTheBackupOfARelease` got a bound of 2.6 s, and `BenchCommandTest.checksThePositionOfEachDecisionBesideAKilledNode` had 88 unacknowledged events.

## A first Protobuf write

`TopicIntegrationTest.decodesProtobufWithAReference` got "the schema registry has not yet answered".

**Cause.** A write to the Kafka port waits 4 s for its schema, and then gets a retriable timeout. The test's producer had no retries.
On two idle cores, shared by a broker, a registry and three nodes, a node's first fetch took 1.0 s, and its first compilation 1.9 to 2.9 s.

**Failed attempt.** Warming the registry changed nothing: its lookups took 51 to 151 ms.

**Fix.** That producer retries, as by default. The wait is the same for all formats, and the Avro test still requires it, with no retry, for a schema that no node has fetched. An earlier write loads the classes; it also timed out once on two busy cores.

## A replay of a seeded history

`BenchCommandTest.checksAnswersOnASeededHistory` needs one promotion, so that its read-back checks replayed rows. Two cores finished no replay in its 9 s, in both of two runs.
That case now runs for 40 s, with the same assertions. It has no fault, and the replay's speed is not its subject.
