# Clients accepted a revoked node's certificate

**Found by** a review, and listed in the manual as a limit.

**Symptom.** Until the authority was rotated, a client sent its token, even a replaced one, to a revoked node that it dialed.

**Cause.** Only `tokens.yaml`, which clients do not have, listed revocations.

**Fix.** `init revoke-node` also writes the node's subject to `ca.pem`, in a line outside the PEM blocks. The Java client, and so the commands,
and the Python client fail the handshake with that subject. Clients get the file together with their new tokens.

**Rejected.** An X.509 revocation list names serial numbers, and those of renewed certificates are not recorded. A list that clients fetch
comes too late for one that dials the revoked node first.

**Limit.** A client with the former `ca.pem` has no information that distinguishes the node, also now that a revocation [replaces the authority](revocation.md). If it dials that node first, its files and the handshake
equal those from before the revocation, when it had to accept. `RevokedCertificateTest.clientWithAnOldCaFileRefusesTheRevokedNode` is expected to fail.

With BoringSSL, the refusal first read `General OpenSslEngine problem`, as an independent tester (a model) saw. It now has the cause's message.

**Tests.** `RevokedCertificateTest`, `TlsClusterTest`, and Python's `test_tls.py`.
