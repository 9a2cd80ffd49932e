# An added key served an erased key's future-dated backfill row

**Found by** a review, and reproduced in the simulator. **Fixed.**

**Cause.** A rekey stores an erased key's future-dated events to detect their resends. An erasure covers those only by their log append time, and a backfill row's copy got that of the rekey.

**Fix.** `CopyAppender` stores such a row as a live copy, which keeps the original's time. No read counts it, so its kind changes no answer.

**Test.** `AddedKeyErasureTest.futureDatedBackfillRowStaysErasedUnderTheAddedKey`.
