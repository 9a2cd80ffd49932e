# One lost object ended all backups, erasures and splits

**Found by** an independent tester (a model).

**Symptom.** That lasted after its events were dropped, or a corrupt object was put back. `status` had no problem.

**Cause.** A damaged object's stub was never rewritten, and nothing read a corrupt object again.

**Fix.** A stub whose rewrite keeps no record is rewritten without a read. After each collection, the leader compares a corrupt object's checksum again. `status` names the object, and what waits for it.

**Cost.** A corrupt object is read every 5 minutes. A lost object whose events are still needed, also by a windowless `last`, still blocks that work: a backup would be incomplete.

**Tests.** `ObjectStoreTest#lostObjectIsReplacedOnceNothingNeedsItsEvents` and `#erasureCompletesOnceACorruptObjectIsPutBack`.
