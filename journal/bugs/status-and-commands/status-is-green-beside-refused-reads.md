# The status was green beside refused reads

**Found by** an independent tester (a model), in Chromium.

**Symptom.** With every index delayed by 900 ms, 11 of 11 default reads were refused, while the dashboard said "Within budget" and `status` "No problems".

**Cause.** A bound is up to twice a replica's age, but the status, the dashboard, `stale_replicas` and the alert each compared the age with the 2 s budget. `freshpipe status` did the same for sources.

**Fix.** All compare it with `FreshnessBudget.MAX_PROOF_AGE_MILLIS`, and the command uses the node's verdict on a source.

**Cost.** With three clocks, reads stay fresh up to 1.33 s, so a partition can be red for a third of a second before a read is refused.

**Tests.** `StatusProblemsTest.partitionWhoseBoundCanExceedTheBudgetIsCritical`, `DashboardDisplayIntegrationTest`, `alerts-test.yaml`.
