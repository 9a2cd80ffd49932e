# Drains and disk replacements lost acknowledged invalid Kafka records

**Found by** an independent tester (a model). It was a regression of an attempt to [unblock producers](kafka-producer-blocked.md) without a metadata leader, and was in no release.

Two metadata voters of five nodes were down while a producer sent 2,000 invalid records, which were acknowledged. After the nodes returned, two drains
in sequence lost 1,469 and 1,544 of them in two runs. Two disk replacements in sequence, with the documented waits, lost 1,420.

**Cause.** The records were in spool files on a majority of one partition's nodes, outside any Raft log. Node removal and readiness ignored those files. They moved to the
store at about 25 a second, and a queued file got no new copy.

**Fix.** The spool is removed, with its files' format and its two peer messages. A record is again acknowledged only once the metadata group has committed it.

**Rejected alternatives**, by reading:

- Making a drain wait for an empty spool covers one procedure, and blocks the drain while the store is full.
- A node with a new disk does not know which files it held, so its readiness would depend on every other node's spool. Automatic replacement would need that too.
- Faster forwarding or repair only shortens the interval with one copy.

**Cost.** Without a metadata leader, an invalid record again blocks its producer.

**Test.** `RejectedStoreQuorumTest` fails with the spool.

The removal also ends two lesser bugs that the tester found. Each holder forwarded its own copy, so 52 of 300 cleared records were stored again. Each file counted as at least
4,096 bytes, so the spool was full with under 100 KB of values.
