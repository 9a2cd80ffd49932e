# A restart forgot the pacing of recent ids

**Found by** a review. It was reproduced in the simulator, and not on processes.

**How it showed.** Under overload, each restart granted another burst of writes. Enough of them fill the id tables, which refuses all
writes until the resend window has passed.

**Cause.** `RecentIdPacer` counted only the entries that its process had appended, and not the ids that it loaded.

**Fix.** A load counts the live ids from before the start, or from before a snapshot, by second. The pacer takes them with their ages.

**Cost.** A node that restarts under overload paces writes at once.

**Test.** `RecentIdMemoryTest#restartGrantsNoSecondBurst`. `OverloadTest` had relied on this bug to fill the tables. It now clears the
counts after each restart, and keeps its workload and assertions.
