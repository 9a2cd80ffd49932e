# The `read` role saw stored values

**Found by** a review of the manual, and reproduced by an independent tester (a model).

**Symptom.** A token with only `read` listed the raw values of invalid Kafka records, and got the busiest keys from the status. Stored events need `export`.

**Cause.** Every `GET` route and `ListRejected` needed only `read`, and the status was the same for all callers.

**Fix.** The listing needs `export` on both ports. `busiest_keys` is empty for a token without `export`.

**Cost.** A script that lists invalid records with a `read` token needs a new token.

**Tests.** `TlsClusterTest.onlyTheExportRoleSeesStoredValues`, `HttpSecurityTest`.
