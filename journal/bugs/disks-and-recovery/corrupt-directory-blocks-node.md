# One corrupt directory kept its node out of service

**Found by** an independent tester (a model), with a link to itself in place of the directory.

**Symptom.** With `bases`, the process exited at its start. With `history`, it stayed unready.

**Cause.** `DiskFileStore` recognized damaged files, but no damaged directory.

**Fix.** If listing `history`, `bases` or `checkpoints` fails with `EUCLEAN`, `EBADMSG` or `ELOOP`, the store renames the directory. The replica then recovers as after its deletion.
Only `ELOOP` was run. If the file system refuses the rename too, the node fails as before.

A second tester corrupted `history` in a running node, which lists it only at its start, so seals failed for good. Publishing a file now renames it too.
As with any damage, the replica counts its segments as present until a read or the scrubber reaches them.

A review found the same for a partition's own directory and for `partitions`, which are now renamed too. An erasure looks for renamed directories in every ancestor.
A deletion used to stop at a directory that it could not list, and so kept the intact files of a moved replica. It now deletes those first.

A damaged `wal` or `tmp` also kept the node from starting. `DataDirectory` now renames those beside themselves, since a move to another parent needs to read the damaged directory.
A new `wal` gets the damage marker, so the node refuses `recover` until peers have restored it. A batch of erasures deletes both, and the former `wal` only once that marker is gone.

**Rejected.** Listing it as empty without the rename could let outdated files return. `EIO` can be transient on all replicas at once, so it renames nothing.
Other directories hold the restore mark and the revoked nodes, which must not be dropped without an operator.

**Cost.** The renamed directory keeps its space until it is deleted.

**Test.** `DamagedInodeTest`.
