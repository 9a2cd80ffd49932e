# `recover` trusted a WAL that damage had truncated

**Found by** a review of `WalRecovery`.

**Symptom.** Recovery discarded everything after a damaged fragment, exactly as it does a torn tail, and left no trace. The runbook asks the
operator to rule out damage before `recover --trust-disk`, which was impossible. The events that only this node and the missing one had were lost.

**Fix.** Before it truncates, recovery looks for signs that the log continued: a later intact fragment, a damaged header, a short file or a gap in
the files. It then creates `wal/damaged`, and `recover` returns 409 while that exists. The node deletes the file once it is ready, and every
log has durably reached its vote floor.

**Cost.** A start reads two more files of 4 MiB. A power loss that stores the pages of one write out of order also creates the file. An operator
who accepts the loss deletes it. Damage through the very last fragment needed [another fix](wal-tail-damage-looks-torn.md).

**Tests.** `DiskWalTest.marksDamageBeforeTheEndAcrossRestarts` and `FaultIntegrationTest.trustDiskIsRefusedUntilADamagedWalIsRepaired`.
