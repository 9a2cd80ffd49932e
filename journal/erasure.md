# Erasing a key

**Not built.** This is the design that the object store leaves room for.

Ready: a rewrite on the leader replaces an object (`Segment.isUploadDue`), followers then replace stubs, and the old object is collected; `SharedWal.requestPurge` clears the WAL; tails go once sealed; the collector ignores unknown directories. No landed format needs a change.

1. An erasure is (entity, keyed hash, time, surrogate) with a sequence number, in a store in the metadata group's log (like TopicStore), and under `erasures/` in the object store, which `restore` applies whatever the backup's age.
2. The key's partition commits a marker record. The fold clears the row there, on index nodes too, so reads are empty on return.
3. Leaders check records older than the erasure's time against the hashes of ALL their key fields: drop for the own entity, surrogate for others. Duplicate lookups compare fields, so substitute before them.
4. A batch raises an erasure number in the catalog. SectionSummary needs that number (segment version 4), and RetentionRule.requiresRewrite compares it. A young object with another leader's boundaries needs the exact-range rewrite of SegmentUploads.findRepairInputs. Entity 0 needs a byte search.
5. Other entities' rows hold the key (`last`, `last_n`, `top_k`, fingerprints): rebuild those groups once a batch, as PrematureFeatures does. Until then their distinct counts would count a resent surrogate twice.
6. `--wait`: each replica reports its applied number after segments, bases and the WAL purge.
