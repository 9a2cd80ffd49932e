# An erasure during a rekey was confirmed without its future-dated events

**Found by** an independent tester (a model). A device was erased while its key was being added. After a restore from before the device's future-dated event, the resend counted for the device.

**Cause.** `FutureEventReader` scanned only the key's own partition, which lacks an event until the rekey has copied it.

**Fix.** During that rekey, it also scans the newest events of the stream's other keys, in all partitions.

**Cost.** One scan for each partition and other key, on slack. If they take over 20 s, the key is erased, but the command fails and must be repeated.

**Test.** `ErasureIntegrationTest#erasureDuringARekeyStoresTheIdOfAFutureDatedEvent`.
