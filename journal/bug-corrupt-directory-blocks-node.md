# One corrupt directory kept its node out of service

**Found by** an independent tester (a model), with a link to itself in place of the directory.

**Symptom.** With `bases`, the process exited at its start. With `history`, it stayed unready.

**Cause.** `DiskFileStore` recognized damaged files, but no damaged directory.

**Fix.** If listing `history`, `bases` or `checkpoints` fails with `EUCLEAN`, `EBADMSG` or `ELOOP`, the store renames the directory. The replica then recovers as after its deletion.
Only `ELOOP` was run. If the file system refuses the rename too, the node fails as before.

A second tester corrupted `history` in a running node, which lists it only at its start, so seals failed for good. Publishing a file now renames it too.
As with any damage, the replica counts its segments as present until a read or the scrubber reaches them.

**Rejected.** Listing it as empty without the rename could let outdated files return. `EIO` can be transient on all replicas at once, so it renames nothing.
Other directories hold the restore mark and the revoked nodes, which must not be dropped without an operator.

**Cost.** The renamed directory keeps its space until it is deleted.

**Test.** `DamagedInodeTest`.
