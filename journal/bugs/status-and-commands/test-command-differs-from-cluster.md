# `freshpipe test` differed from a cluster

**Found by** an independent tester (a model).

**Symptom.** `~` and `NULL` were strings, and `TRUE` was refused. An id with two times a minute apart counted twice.

**Cause.** The case file was read with YAML's JSON schema. `CaseRunner` lacked the rule for resends within 2 minutes.

**Fix.** `CaseSchema` has the core schema's nulls and booleans. `CaseRunner` treats each event as arriving at its time.

**Rejected.** The whole core schema, which reads the key `007` as 7.

**Tests.** `TestCommandTest.givesWhatAClusterGives` and `readsYamlBooleansAndKeepsLeadingZeros`.
