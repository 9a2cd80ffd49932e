# An unconfirmed source report was answered with the time 0

**Found by** an integration test. With the barrier's issuer paused, the answer had a `warning` and `"event_time": 0`.

**Cause.** Another node answered the hedge, and knew of no report. The route wrote that as 0, which is a time.

**Fix.** It writes null, as `GET /v1/sources` does.

**Cost.** A producer that reads `event_time` beside a `warning` must accept null.

**Test.** `DeclaredSourcesIntegrationTest`.
