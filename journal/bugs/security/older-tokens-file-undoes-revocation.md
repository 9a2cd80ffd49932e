# An older tokens file readmitted a revoked node

**Found by** an independent tester (a model). A copy of `tokens.yaml` that ended before `revoked_nodes` is valid YAML. It, or the file
from before the revocation, let the revoked node replicate again.

**Cause.** The revoked nodes were only those of the current file.

**Fix.** A node keeps the union of all revocations that it has read, and stores each as an empty file, which has no contents to damage.
c74e9a4 ignores these files. The tokens themselves still follow the current file: remembering removed ones would let a partial copy
disable valid tokens for good.

**Test.** `TokenStoreTest.revocationSurvivesAnOlderFileAndARestart`.
