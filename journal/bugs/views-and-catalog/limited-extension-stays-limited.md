# A longer retention that was limited once stayed limited

**Found by** an independent tester (a model). A retention that was extended before `finalize-upgrade`, or beside a windowless `last`, still refused earlier events after that reason had ended and the file was applied again.

**Cause.** Only a change of the retention computed its start.

**Fix.** An `apply` with an equal retention repeats the extension if that lowers the start.

**Beside a longer window.** Another tester showed that the limit stayed if a longer window was added meanwhile, since that feature ignored all events before the horizon.
`LimitedWindows` gives such a feature a range of expired records instead: those before the horizon that were appended before its `apply`. So it counts the events that are admitted later.

- Feature level 3 cannot store a range. After `finalize-upgrade`, a regrouping replaces such a group in the background, and the limit stays until then. Changing the group in place would need every replica to recompile it, and the time is part of the row layout.
- The horizon could rise into such a window, since it trailed only the limited expiry time. Replicas then deleted events that the feature counted. It now stays before every event that a window counts.

**Cost.** One more replay of a longer window that was added under a limit at feature level 3. No format changes.

**Tests.** `RetentionChangeTest#repeatedApplyEndsALimitWhoseReasonHasEnded`, `#repeatedApplyEndsALimitBesideALongerWindow` and `#horizonPassesNoEventOfALongerWindowUnderALimitedExtension`.
