# Retries of a busy first key slow a rekey

**Found by** an independent tester (a model), also in 0.3.0. **Open**; no fix was tried.

One merchant had 300,000 events. On three shared CPUs, an added key was `READY` after 19 s. If 1 event in 500 had a retry with a new `event_time`, it took over 90 s, while the status showed 50% and no reason. The counts were right.

**Cause,** by reading. For each page that may have an id with an alias, `RekeyConflicts.findKinds` fetches all of the key's records within 4 minutes on both sides, and `RekeyResends.scanAliases` scans to the end of the log.
The work therefore grows with the square of the key's rate, and under steady load the copies might never catch up. A filter by id in those scans is the fix to try.
