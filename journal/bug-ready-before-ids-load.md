# A node was ready before it could take writes

**Found by** a fault drill, as slow writes after a restart. The simulator isolated it.

**Symptom.** After a restart of all replicas, every `/readyz` was 200, but writes took seconds.

**Cause.** A leader admits no write before it has loaded its recent event ids, and readiness ignored that.

**Fix.** A starting node is not ready while it leads a partition whose ids are loading.

**Cost.** Such a node is ready later. A write that is sent before then still waits, since it could otherwise count twice.

**Test.** `ResourceShortageTest.readyNodesAcknowledgeWithinASecondAlthoughIdsLoadSlowly`.
