# A longer retention that was limited once stayed limited

**Found by** an independent tester (a model). A retention that was extended before `finalize-upgrade`, or beside a windowless `last`, still refused earlier events after that reason had ended and the file was applied again.

**Cause.** Only a change of the retention computed its start.

**Fix.** An `apply` with an equal retention repeats the extension if that lowers the start.

**Open.** Another tester showed that the limit stays if a longer window was added meanwhile, since that feature ignores the events before the horizon. No fix was tried; `repeatedApplyEndsALimitBesideALongerWindow` is expected to fail.

**Test.** `RetentionChangeTest#repeatedApplyEndsALimitWhoseReasonHasEnded`.
