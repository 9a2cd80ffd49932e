# An isolated node with no replicas was ready

**Found by** an independent tester (a model).

**Symptom.** `/readyz` stayed 200 on a node that could forward no request.

**Cause.** Only the watermarks of replicas and index copies showed that a node was cut off.

**Fix.** A node with neither is ready only while heartbeats of a metadata leader arrive.

**Cost.** Such a node is also unready while the metadata group has no leader, although it could forward requests.

**Test.** `OperatorSignalsTest`.
