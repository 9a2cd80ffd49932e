# A truncation in Kafka skipped intact records

**Found by** a review, and reproduced by an independent tester (a model). **Fixed.** 0.3.0 has it.

A partition stalled while the reader went on to offset 300, and Kafka then truncated from 200. The stored position was 100. The status said that offsets 100 to 199 had expired, and they were never read again.

**Cause.** The reader reset the stored position to where its *read* position diverged, also forward.

**Fix.** After a truncation, it continues no later than at the stored position. The stored commands keep their meaning.

**Test.** `TopicSimulationTest.truncationSkipsNoIntactRecordOfAStalledPartition`.

## One loss hid another

A truncated or compacted range replaced the message of an earlier loss, so an operator could backfill one and accept both. The message now ends with `among other losses`, as that of a reset did.

**Cost.** A replica that runs 0.3.0 stores the message without that suffix. If it becomes the metadata leader after the acceptance, `accept-loss` must be repeated. An acceptance without the suffix counts, so that a log of 0.3.0 replays as before.

**Tests.** `lossNamesThatThereAreOthers` and `acceptanceInALogOfTheThirdFeatureLevelEndsTheLastOfSeveralLosses`.
