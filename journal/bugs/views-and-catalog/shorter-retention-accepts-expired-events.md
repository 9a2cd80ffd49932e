# Nodes acknowledged events that were older than a shortened retention

**Found by** an independent tester (a model).

**Symptom.** For up to 5 s after `apply --force`, such events were `ACCEPTED`, and no export had them.

**Cause.** Only the client checked the retention, against its cached catalog, and a valid event caused no refresh.

**Fix.** A leader answers `STALE_CATALOG` if a write from an older catalog has an expired event. The client refreshes, and rejects the event if the retention has become shorter.
An event that only aged in transit is still accepted for all of its keys.

**Cost.** A write from an older catalog is scanned once more, and one at the edge of the retention can need a refresh. A 0.3.0 Java client refreshes, but resends that one write.

**Test.** `RetentionChangeTest.clientWithTheFormerCatalogCannotWritePastAShorterRetention`.
