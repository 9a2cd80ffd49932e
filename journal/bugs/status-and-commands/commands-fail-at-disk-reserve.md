# `drop --stream` failed on full disks

**Found by** an independent tester (a model). With all disks at `disk_reserve`, the command that frees space returned 503 after 7 s.

**Cause.** The fix of outdated catalogs introduced it. A command now succeeds only once nodes have stored it, and the metadata's file could not use the reserve.

**Fix.** That file replaces its predecessor, so it may use a part of the reserve, as a rewritten segment does.

**Test.** `CommandAtDiskReserveTest`.
