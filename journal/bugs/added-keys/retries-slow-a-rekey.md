# Retries of a busy first key slowed a rekey

**Found by** an independent tester (a model), also in 0.3.0. **Fixed.**

One merchant had 300,000 events. On three shared CPUs, an added key was `READY` after 19 s. If 1 event in 500 had a retry with a new `event_time`, it took over 90 s. The counts were right.

**Cause.** For each page that may have an id with an alias, `RekeyConflicts` fetched all of the key's records within 4 minutes on both sides, and so did `RekeyPartialWrites` for a key with an erasure.
`RekeyResends` scanned the key to the end of the log.

**Fix.** A scan query can have a `RecordFilter` of event ids and log append times. The replica applies it, and skips the segments of other log append times.
`RekeyResends` reads only the aliases in the page's resend windows, and those between the key's addition and the start of the rekey.

The tester's case then took 36 s, in one run on three shared CPUs.

**Cost.** Each search is two scans. A replica still decodes the key's blocks in the segments of those 4 minutes. Release 0.3.0 ignores the filter, so in a mixed cluster a search can return the key's whole history.

**Tests.** `RekeyWorkTest` counts the scanned bytes, and `PartitionScanTest#filterSkipsTheSegmentsOfOtherLogAppendTimes` the segments.
