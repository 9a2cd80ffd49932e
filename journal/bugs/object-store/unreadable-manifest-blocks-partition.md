# One unreadable manifest stopped backups and erasures

**Found by** an independent tester (a model). After a restart, a partition whose newest manifest gave an I/O error uploaded nothing more. 0.3.0 never read it.

**Cause.** The manifest fence now compares uploads, and tolerated a corrupt manifest but retried a failed read without end.

**Fix.** After 20 listings in a row that succeed while the read fails, at least 20 s, the manifest counts as corrupt. Doing so at once would let a store that is just returning pass an old log.

**Cost.** That partition's uploads wait that long. As for a corrupt manifest, only its term and index are compared.

**Test.** `UnreadableManifestTest`.
