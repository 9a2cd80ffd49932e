# A reopened source passed its pending events

**Found by** an independent tester (a model). After `close` and `openSource` with writes pending, the bound was 3 to 9 s too low.

**Cause.** Each `DeclaredSource` had its own `SourceTracker`.

**Fix.** The client keeps one tracker for each stream and source.

**Cost.** Opening a source again no longer releases its `UNKNOWN` events. They need a resend or `abandonEvent`.

**Test.** `DeclaredSourceTest.reopenedSourceKeepsTheHoldsOfItsEarlierInstance`.
