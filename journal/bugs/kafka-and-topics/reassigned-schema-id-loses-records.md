# Valid records were stored as invalid once the registry had assigned an accepted id

**Found by** an independent tester (a model). After `accept-loss` of a missing schema id, the registry gave that id to its next schema. Of 1,000 valid records with it, 64 became invalid at the Kafka port, and 263 from a topic. No release had it.

**Cause.** `SchemaCache` kept "the registry lacks this id" for good, and reported it until the next fetch had ended.

**Fix.** Such an answer counts for 2 s, as that for a junk id does. After that, a record waits for a new one.

**Not covered.** A record within 2 s of the registry's last "not found" can still be stored as invalid, if an operator has accepted the loss of its id.

**Test.** `ValueDecoderTest#earlierFailureDoesNotMakeAnAssignedIdUnusable`.
