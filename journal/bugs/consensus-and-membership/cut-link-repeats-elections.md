# A cut link caused two elections every 12 s

**Found by** a review of [the takeover](cut-link-removes-healthy-voter.md). The simulator reproduces it.

**Symptom.** While the link between the preferred leader and one voter was cut, the leadership went back and forth. One replica lagged for 1.5 s each time.

**Cause.** The third replica cannot see that link, so it returned the leadership after 10 s.

**Fix.** The former leader can see it. `CutLinkCheck` keeps the voters that it did not reach at the end of its term, and asks each for a frame.
Until they answer or are removed, it reports a lower eligibility, so no healthy leader yields to it. No message changes.

**Cost.** Four probes a second. A group that is moving behaves as before, since its leaving voter must be able to yield.

**Test.** `CutLeaderLinkTest#leadershipReturnsOnlyOnceTheLinkIsRestored`; `scripts/mutate former-leader-waits-for-its-link`.
