# One full disk blocked membership changes

**Found by** an independent tester (a model), on separate processes.

**Symptom.** With node 3's disk full, a clean restart of node 2 stopped every partition. A drain of a full node never ended.

**Cause.** `Reconfiguration` judged voters by their replies, and a node with a stalled WAL still replies. So leaders removed the healthy
node, and the remaining pair could commit neither that nor its return. In a drain, each step waited for the full node to store the last.

**Fix.** Before it forms a pair, a leader appends an empty entry, which both remaining voters must store. A leaving voter that has not
stored the membership for 10 s is removed. Both change only when a legal step is proposed.

**Rejected.** Removing every voter that reports `STALLED`. An emptied replica reports it too while it copies history, and its removal would
make the next failure need an operator.

**Cost.** A removal takes one more planning step, of 50 ms. A disk that fills after the pair has formed needed [another fix](preallocated-wal-hides-full-disk.md).

**Tests.** `RESTART_BESIDE_STALLED_DISK` and `OperatorRecoveryTest.drainOfANodeWithAFullDiskEnds`. The simulator lacked a WAL that stalls.
