# The `write` role could send a rekey's copies

**Found by** an independent tester (a model). **Fixed.**

A producer sent an alias as a rekey's copy. Another producer's event with that id was then acknowledged, and never counted.

**Cause.** A write with origins needed no other role than any write.

**Fix.** It needs a node's certificate or `admin`, like a record that removes invalid Kafka records. That costs nothing.

**Test.** `TlsClusterTest.theJavaClientHasOnlyItsTokensRoles`.
