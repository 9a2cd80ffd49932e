# A restore that lowered the epoch left sessions unavailable

**Found by** an independent tester (a model), on separate processes.

**Symptom.** A backup was restored with `restore`, and later again without it. Sessions from in between were `UNAVAILABLE` for good, and open
clients kept the discarded table. A second `restore` with an earlier `--time` had the same effect.

**Cause.** Clients and sessions ordered histories by the epoch alone. `restore` cannot refuse the earlier time, since the discarded epoch
is not in the backup.

**Fix.** The version gaps decide first: their sequences are times, whatever the epoch. A node sends its table to a client whose version it has
skipped. The client adopts it, and a session takes its epoch and is refused once. The same `--time` twice was already handled by the gaps.

**Limit.** Feature level 1 has no gaps, so such sessions stay refused there, and need a new client or token.

**Test.** `UnmarkedRestoreTest#restoreThatLowersTheEpochRefusesSessionsOnce`; `scripts/mutate table-of-lower-epoch session-of-higher-epoch`.
