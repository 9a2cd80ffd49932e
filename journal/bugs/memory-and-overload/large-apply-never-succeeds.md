# A large `apply` never succeeded

Found by an independent tester (a model), by reading. On three shared cores, a file of 0.9 MB with 9,000 distinct expressions got 503 eight times in a row.

The metadata leader drops a command after 10 s. Each attempt parsed every expression again, several times. The leader now caches up to 65,536 analyses,
so an attempt that times out still makes progress. In one run, the sixth attempt got 200, after about 55 s.

Rejected: committing the command whenever it finishes. Later commands would wait for it, and the caller would still never see a success.

Cost: about 7 MB of heap if the cache is full, by estimate. A `promote` waits while a file is checked.

**The 503 blamed the metadata leader,** because the origin's timeout wrote it. The leader now answers after 9 s that a file is still being checked, and
`freshpipe apply` resends on that message alone, up to 30 times. An `apply` is idempotent, so a resend is safe even if an earlier attempt commits. No
format changes. Cost: a check has 9 s instead of 10, and an HTTP caller must still resend.

On real processes, a file that was checked just in time was then committed, and still got the old 503, since the origin's 10 s ended during its propagation.
An `apply` now has 10 s more if a leader is known by then. The same file then succeeded in 10 s. Only the tests have shown a resend.

Tests: `AnalysisCacheTest`, `SlowApplyTest` and `ApplyResendTest`.
