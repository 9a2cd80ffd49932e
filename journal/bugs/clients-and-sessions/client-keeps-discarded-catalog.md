# An open Java client keeps the catalog that an unmarked restore discarded

**Found by** an independent tester (a model).

**How it shows.** At feature level 1, an unmarked restore discards pipeline changes, and a field is then added. An open client's
write is `ACCEPTED` without that field, and its reads of a new view version are refused. Level 2 is affected only if the restore
follows many commands within seconds. A marked restore is not affected.

**Cause.** Without a version gap, `RoutingService` sends no table with a lower version, `RestoreOrder.isLater` would ignore it, and
`CatalogCheck.findExtendedStream` takes the client's higher version for a current catalog.

**Fix.** A write carries its [history id](../../history-id.md), and a client loads a confirmed table of another history whatever its version.

**Test.** `DiscardedHistoryTest`.
