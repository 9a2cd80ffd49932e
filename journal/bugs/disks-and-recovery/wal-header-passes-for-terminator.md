# A damaged last fragment of the WAL could pass for its end

**Found by** a review of [the two-step write](../status-and-commands/sigkill-reported-as-wal-damage.md). A unit test reproduces it.

**Symptom.** After a power loss, damage to the WAL's last fragment could be taken for a clean end. The node then created no `wal/damaged`, and accepted `recover`.

**Cause.** If a fragment's first 8 bytes crossed a page boundary, recovery compared only those after it with the terminator. With one such byte, every 256th header matched.

**Fix.** The terminator is the longer part of the 8 bytes within one page, so at least 4 bytes are compared, as for a checksum. The first step of a write stores the header's other part.
One page write then completes the fragment.

**Cost.** The synced bytes are unchanged. If SIGKILL ends a write inside such a header, and the next start is of the other release, it can report damage where nothing was lost.

**Test.** `InterruptedWalWriteTest`; `scripts/mutate wal-terminator-has-four-bytes`.
