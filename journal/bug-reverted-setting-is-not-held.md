# A restore has no hold for an `on_unknown_field: ignore` that was reverted

**Found by** an independent tester (a model). After a backup with `reject`, a stream got `ignore`, counted 50 records with an unknown field, and got `reject` again. The restored cluster stored the 50 as invalid, and answered `FRESH` with 0.

**Cause.** `LaterCatalogs.listCatalogs` has only each cluster's newest catalog. Unlike a field, a key or a topic's generation, the reverted setting leaves no trace in it.

**Open.** No fix has been tried. The catalog could record when a stream last ignored unknown fields, which changes its format.

**Test.** `RestoredTopicTest#topicWaitsForARevertedSetting`, an expected failure.
