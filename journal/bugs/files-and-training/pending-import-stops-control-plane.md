# A pending import of erasures stopped the control plane

**Found by** a review, and reproduced by an independent tester (a model): with one damaged object under `erasures/`, with `recover` during an outage of the store,
and with `recover` after the loss of most machines. Nothing was served, every node said `ready`, and the status named no cause. The third case never ended.

**Cause.** The metadata leader proposed nothing but the import. That needs cluster time, whose voters change only through joins and drains.

**Fix.** Node states, moves and `drain` pass a pending import. Other commands fail with its cause, which the status also has. Nodes are unready meanwhile.
`backup verify` reads the erasures, since a restore needs them.

Reads still wait. Nobody knows which keys an unreadable erasure covers.

**Cost.** None.

**Tests.** `PendingImportTest`, `OnlineBackupTest`.
