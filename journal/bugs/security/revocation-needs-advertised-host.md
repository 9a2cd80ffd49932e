# `init revoke-node` failed on a local cluster

**Found by** rerunning the script of an independent tester (a model). It was a regression of 47df6e3.

**Symptom.** In a directory of `cluster up --tls`, the command failed with `the key 'advertised_host' is required`.

**Cause.** It had begun to read the nodes' endpoints, with a short parser that lacked that key's default.

**Fix.** Both parsers share the default.

**Test.** `NodeConfigFileTest#endpointHasTheDefaultsOfTheWholeFile`; `scripts/mutate endpoint-has-default-host`.
