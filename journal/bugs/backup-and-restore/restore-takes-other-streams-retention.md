# A restore gave a stream the retention of an unrelated one

**Found by** an independent tester (a model). A cluster was restored from an earlier backup and got a new stream. A later restore of the newer backup then kept another stream's events for 400 days instead of 1. No release had it.

**Cause.** A restore [adopts changes from later catalogs](second-restore-drops-later-field.md) by stream id, and a catalog that branched off earlier assigns the same ids again.

**Fix.** A later stream with a restored stream's id must also have its name.

**Test.** `DivergedCatalogTest`.
