# Three waits beside an object store

Independent testers (models) and a drill noted them. None is a bug.

| lead | result |
| --- | --- |
| A new cluster with `local_history: 5s` evicted nothing for 290 s. | A replica keeps the events that a restart would read: those after its bases, which are merged within 10 minutes, and those of the resend window. On three processes, the nodes had evicted both partitions 321, 321 and 372 s after the write. The manual now says so. |
| A node that was down for longer than the deletion delay logs failed builds. | Its stubs name objects that a merge has replaced. It replaces them from the current manifest, and the retried build succeeds: `OutdatedStubTest`. |
| A `wal.damaged-ID` directory that cannot be deleted keeps erasures from completing. | It may hold the key, so that is required. With an immutable file on a real node, the erasure stayed `PURGING`, and `status` named the file. It completed 1 s after the file could be deleted. |
