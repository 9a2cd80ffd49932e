# The audit log omitted requests, and kept a key

**Found by** a review of the manual's history; the key by an independent tester (a model).

**Symptom.** The log had only a binary connection's first scan, without its stream, and no refused read or write. A key that an operator put into the query of `POST /v1/erasures` stayed in it.

**Cause.** `ClientConnection` had one flag for all scans, and `AccessGuard` logged only two roles, with the raw URI.

**Fix.** `ConnectionAuditLog` logs each distinct scan, listing and refusal of a connection. `AccessGuard` logs every refusal, and writes the route's template unless the route accepted the query and needs `admin` or `export`.

**Rejected.** One line for each refused read or write: a misconfigured scorer would write gigabytes a day to the node's disk.

**Tests.** `TlsClusterTest.auditLogHasRefusalsButNoKey` and `theJavaClientHasOnlyItsTokensRoles`.
