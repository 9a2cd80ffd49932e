# `init add-node` reused a running node's id

**Found by** a review. A test of the command reproduces it.

**Cause.** The next id followed the highest `node-N` directory, but the manual lets an operator move that to its host.

**Fix.** `init` records the highest issued id in `last-node-id`. For a directory of the previous release, it also counts the founding nodes and
seeds of the first node's configuration. That release left no trace of a last added node whose directory was moved.

**Tests.** The `neverReuses` tests of `InitCommandTest`.
