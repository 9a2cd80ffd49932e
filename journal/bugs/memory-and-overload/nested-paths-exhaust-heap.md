# One event with a long object name exhausted the heap

**Found by** an independent tester (a model), after decoded requests had got their reservation. An object named `merchant` plus 45,000
underscores had 80,000 members. The event had 775 KB, and ended each node that received it.

**Cause.** The name matches the parent of a dotted field, so `InputMapping` built and kept the full path of each member: 3.6 GB.

**Fix.** A parent name that is mostly separators is replaced by its normalized form, which a field's name bounds.

**Test.** `InputRulesTest.membersDoNotCopyTheSeparatorsOfALongParentName`.
