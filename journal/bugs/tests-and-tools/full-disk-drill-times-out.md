# The `full-disk` drill timed out

**Found by** a developer (a model). In two runs, the drill waited 180 s for all three WALs to stall.

**Cause.** Both were in the drill. It looks for a message in each node's log, which was on the full volume and lost that message. And once two nodes cannot
allocate a WAL file, writes stop, so the third may never need one.

**Fix.** The logs stay outside the volumes, and two stalled WALs end the wait. The drill now also requires a write to be `ACCEPTED` with one full disk and
`UNKNOWN` with three, which it had only recorded. No limit, timing or load changed.

**Test.** The drill, which passed in its one run since.
