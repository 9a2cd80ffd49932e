# `finalize-upgrade` succeeded with a node down

**Found by** an independent tester (a model).

**Symptom.** The command exited 0, although the manual says that it is refused.

**Cause.** If the level was already the highest known one, the check was skipped. A node that had stopped in the last 3 s was not yet
`DOWN`, so the level could also rise during its rollback.

**Fix.** The check comes first, and the command waits for a further message from every node that is `UP`.

**Cost.** The command takes up to one report interval longer: 0.5 s with up to 500 nodes.

**Test.** `OperatorSignalsTest`.
