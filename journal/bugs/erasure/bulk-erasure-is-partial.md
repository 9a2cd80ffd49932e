# The erasure of many keys left some of their data

**Found by** an independent tester (a model). **Fixed.** None needs a fault.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| After 60,000 erasures, a late event of an erased key was `ACCEPTED`, and its key stayed in files until the batch. | The leader selected the erasures before a record's arrival by their ids, which were 55 s ahead. | It compares their times. | `ErasedResendTest` |
| A request got a 400 after its keys were erased under one of two entities that share a field. | Each entity's command checked only its own key types, and its own count against the limit. | The first command checks all of those entities. | `SharedKeyErasureTest` |
| A key in single quotes, or before a no-break space, was reported as erased, and the plain key kept its events. | The file's check knew only double quotes and Java's whitespace. | It uses Unicode's categories. | `KeyFileTest` |
| With an object store, 1,000 keys timed out while their entity was being added to a stream, and 870 were not in the store. | Each key scanned all partitions for its future-dated events. | The keys of a command share that scan, after all are stored. | `ErasureIntegrationTest` |
