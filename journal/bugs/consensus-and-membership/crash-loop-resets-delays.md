# A crash loop reset the removal and replacement delays

**Found by** a review. Both tests below reproduced it.

**Symptom.** A node that kept restarting stayed a voter, and its replicas never moved, so its partitions had two current copies indefinitely.

**Cause.** A leader restarted the removal timeout for each new incarnation and report request. The metadata leader restarted the replacement delay
with each message.

**Fix.** Only a reply to an append restarts the removal timeout. The metadata leader treats a node as dead once it has started three times without
becoming ready, the last time after the replacement delay. Its next start then cancels no move. Both rules change only when a legal step is taken.

**Cost.** A node that is repaired after that is ready only when its moves have ended. A new metadata leader counts the starts anew, and a process
that is back within 1 s is not counted.

**Tests.** `RestartWithSecondFaultTest.voterInACrashLoopIsRemoved` and `ReplacementTest.restartingNodeIsReplacedUnlessItBecomesReady`.
