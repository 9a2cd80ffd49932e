# An upgrade was finalized beside a node of the previous release

**Found by** a review, and reproduced with a current, an empty and an old disk.

**Cause.** `finalize-upgrade` waited for any message from each node, and took it as proof of the release that the node had registered.
A new metadata leader asks all nodes for a report. If a rolled-back node's registration was lost, its report arrived first.
The feature level then rose, and the node stopped with `upgrade the node`.

**Fix.** A report has its sender's feature levels. The command waits for a report with the registered ones from each running node.
That replaces the rule that gave such registrations priority over commands.

**Wrong guesses.** Lost registrations alone reproduce nothing, since a node reports only after a heartbeat. Withholding reports until the node's own
metadata shows it as registered is no fix, since an old disk's metadata does.

**Test.** `FinalizeDuringRollbackTest`.
