# `bench` on a rehearsed restore changed the original

**Found by** an independent tester (a model), on separate processes. The copy had no metadata leader, and the original gained the workload's view.

**Cause.** `bench` failed over to the URLs in the copy's status, which were those of the backup.

**Fix.** It first requires `/v1/bootstrap`, which a copy refuses until it has its own addresses. It skips nodes whose addresses are erased.

**Test.** `AdminClientOfCopyTest`; `scripts/mutate urls-of-backup`.
