# The status had no problem while a drain lacked disk space

**Found by** an independent tester (a model).

**Symptom.** The only receiver had 676 MiB free. `drain --wait` never ended, and `status` printed "No problems."

**Cause.** The placement planner only logged the partitions for which it had found no receiver.

**Fix.** The metadata leader keeps that result of its last plan, and the status has it as a warning. That also covers the repair of a dead node's replicas. It ends within 30 s of added space.

**Cost.** One optional component of the status message.

**Tests.** `FullReceiverTest#statusNamesADrainWithoutAReceiverUntilSpaceIsAdded`; `StatusProblemsTest`.
