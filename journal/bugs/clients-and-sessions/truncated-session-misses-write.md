# A session from a truncated token missed its own write

Found by an independent tester (a model), with 640 partitions and index commits of 100 ms.

A token omits old partitions, whose reads then use `latest`. The session ignored a write to such a partition. A read that was already in
flight then made its own, lower offset the known one, and the next read accepted an answer without the write.

The session now keeps the write's offset, and applies it when the partition becomes known. The write alone does not make it
known, since a former leader can acknowledge a duplicate below an offset that the token omitted. The fix has no cost in round trips.

Test: `SessionTest.readInFlightDoesNotHideAWriteToAnOmittedPartition`.
