# Regrouping created oversized rows, and reuse kept them

**Found by** two independent testers (models). A review found the reuse, which was then reproduced in the simulator.

**How it showed.** Some time after a `drop`, the active version refused a busy key that it had served. And a version that replaced the
feature behind an oversized row, as the manual advises, still refused the key.

**Cause.** The size limit is for one group's row. A regrouping merged the version's other groups into the new one. A new version reused
the old group for its unchanged features, with the row's mark.

**Fix.** A regrouping replaces one group by a subset of its features, so no row grows. Nodes report the groups in which a read has met an
oversized row, and `apply` reuses such a group only for a version that needs all of it.

**Rejected.** Checking the merged rows before the switch: a key that became busy later would still be refused because of the merge. A mark
for each section: it changes the row format, and features with one resolution share a section.

**Cost.** A version keeps its up to four groups until `apply --rebuild`. A node forgets its report at a restart, until the next refused read.

**Test.** `OversizedGroupTest`.
