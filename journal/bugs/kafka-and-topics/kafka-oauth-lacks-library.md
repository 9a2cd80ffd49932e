# Kafka's OAuth login failed on every node

**Found by** an independent tester (a model). **Fixed.**

`OAUTHBEARER` ended in a `NoClassDefFoundError`.

**Cause.** Kafka's client needs jose4j for it, and does not declare that.

**Fix.** The server depends on it.

**Cost.** One more jar.

**Test.** `KafkaClusterConfigTest.hasTheLibraryOfKafkasOauthLogin`.
