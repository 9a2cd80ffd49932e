# `init add-node` put the data outside an edited `data_dir`'s disk

**Found by** a review, from reading. A test of the command reproduces it.

**Symptom.** With the first node's `data_dir` edited to the mount point `/mnt/ssd`, the new node got `/mnt/node-4`, on the root disk.

**Fix.** The new node gets the same path, as it gets the other settings. It gets a sibling only if the path ends in the first node's name, or if its host has another node.

**Test.** `InitCommandTest#addedNodeKeepsAnEditedDataDirectoryUnlessItSharesAHost`.
