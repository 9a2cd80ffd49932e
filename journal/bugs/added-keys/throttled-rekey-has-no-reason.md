# The status gave no reason for a throttled rekey

**Found by** a review. The simulator reproduces it.

**Symptom.** With under 2 GiB of free disk space, a rekey stayed at 0%, and the status said only that.

**Cause.** The copies are backfill writes. Their client resends a throttled write, and reports only failures.

**Fix.** A node's report on a rekey has the reason of its last throttled backfill write, for 5 s. Earlier releases ignore that optional component.

A scan that lacks slack or heap was not reported either, nor was the hold. The same report now has the scan's reason, and the status names the hold.

**Test.** `RekeyStatusTest`.
