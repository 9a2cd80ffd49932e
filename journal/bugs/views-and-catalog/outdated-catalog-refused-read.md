# An outdated catalog refused valid reads

**Found by** an independent tester (a model). For 4 s after `promote --force` had changed a request field's type, valid reads got HTTP 400.

**Cause.** Only a decision with a write refreshed the catalog before it refused its arguments.

**Fix.** Every read does.

**Cost.** An invalid read waits for one refresh, and a read with a group or request fields converts them twice.

**Test.** `DecisionPositionTest.requestFieldThatOnlyAnOutdatedCatalogRejectsIsAccepted`.
