# A version that reused features refused decisions on its added stream

**Found by** an independent tester (a model).

**Symptom.** With a computed `group_by`, every decision on the added stream was `REFUSED`, and its training set failed.

**Cause.** Reads and scans evaluated the group with the program of the version's first feature group, which lacked that stream.

**Fix.** `EventArguments.findGroup` selects a program that uses the event's stream. There is no cost.

**Test.** `DecisionIntegrationTest.groupComesFromAnyStreamOfAVersionAndItsErrorIsReported`.
