# One lost object ended all backups, erasures and splits

**Found by** an independent tester (a model).

**Symptom.** That lasted after its events were dropped, or a corrupt object was put back. `status` had no problem.

**Cause.** A damaged object's stub was never rewritten, and nothing read a corrupt object again.

**Fix.** A stub whose rewrite keeps no record is rewritten without a read. After each collection, the leader compares a corrupt object's checksum again. `status` names the object, and what waits for it.

**Cost.** A corrupt object is read every 5 minutes. A lost object whose events are still needed, also by a windowless `last`, blocks that work until the operator accepts the loss: a backup would be incomplete.

**Accepting it.** No command did that, so the block could last for good. `accept-loss --object` records an erasure of the object (`AcceptedLosses`), from feature level 4. The leader first tries its own files and related histories, and then uploads an empty segment, with no repair for earlier backups.
The erasure's batch waits until every replica has replaced its stub, and then rebuilds all rows. Without that, a replica that folds history would disagree with one that has a base, and a backfill of the lost events would count twice. It costs one batch.

**Tests.** `ObjectStoreTest#acceptedLossUnblocksBackupsErasuresAndSplits`, `ObjectStoreTest#lostObjectIsReplacedOnceNothingNeedsItsEvents` and `#erasureCompletesOnceACorruptObjectIsPutBack`.

**A mistyped key.** An independent tester (a model) found that the command took any well-formed key, ran a batch, and reported success. The node now refuses a key that the partition's newest stored manifest lacks, and a repeated command waits for the first one's batch. Without a readable manifest it takes the key, since a refusal could block the only remedy. The key of an intact object is still taken, and costs a batch. `ErasureIntegrationTest#keyLeavesEveryFile` shows the refusal.

**Two lost objects.** An independent tester (a model) saw one `accept-loss --object` wait, with no output, until the other loss was accepted. That wait is required: the batch rebuilds all rows, which reads every object, and a backfill before its end would count twice. The command now says so before it waits.
It also told the operator to backfill events that a replica had kept. Only each partition's leader knows which happened, so the message names both cases. A backfill is right in each, since a kept event counts once.
