# A voter that restarts behind a refusing link is removed after 1 s

**Found by** a review, which suspected that a running voter is taken for a dead one.

**Refuted.** The removal happens, and is right. The restarted replica cannot vote until it has the leader's report, which the link prevents. As a voter it would add no quorum,
and the other two would wait for it after their own restarts. It is a voter again once the link is restored.

**Test.** `CutLeaderLinkTest#voterThatRestartsBehindARefusingLinkIsRemovedUntilItCanVote`.
