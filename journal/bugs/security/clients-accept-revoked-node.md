# Clients accepted a revoked node's certificate

**Found by** a review, and listed in the manual as a limit.

**Symptom.** Until the authority was rotated, a client sent its token, even a replaced one, to a revoked node that it dialed.

**Cause.** Only `tokens.yaml`, which clients do not have, listed revocations.

**Fix.** `init revoke-node` also writes the node's subject to `ca.pem`, in a line outside the PEM blocks. The Java client, and so the commands,
and the Python client fail the handshake with that subject. Clients get the file together with their new tokens.

**Rejected.** An X.509 revocation list names serial numbers, and those of renewed certificates are not recorded. A list that clients fetch
comes too late for one that dials the revoked node first.

**Limit.** A client with the former `ca.pem` has no information that distinguishes the node, also now that a revocation [replaces the authority](../../revocation.md). If it dials that node first, its files and the handshake
equal those from before the revocation, when it had to accept. `RevokedCertificateTest.clientWithAnOldCaFileRefusesTheRevokedNode` is expected to fail.

**Why no fix exists.** Assume a client with only the former `ca.pem` and its token, and a revoked node that keeps its key and can run any code. Compare two executions:

| execution 1 | execution 2 |
| --- | --- |
| Node N is not revoked. It is the only node that runs. | Node N is revoked. The client reaches no other node, or dials N first and uses no other. |
| The client connects, to read the status or to run `recover`. | N behaves exactly as in execution 1. |

The client's files, clock and received bytes are the same in both. The runbook needs it to send its token in the first, so it does in the second. Each way out removes an assumption:

| design | what it breaks |
| --- | --- |
| The client asks a second node, or N must show a recent statement of a peer. | Execution 1: no command reaches a node without peers, which is when `recover` is needed. `curl` and Kafka producers would make no such check. |
| The client remembers revocations that other nodes report. | Nothing, but it changes neither execution. |
| Certificates expire within minutes. | The authority's key must be online, and an outage of its signer stops the cluster. The client still trusts N until the expiry. |

So the client needs new information from the operator, which is the new `ca.pem`.

With BoringSSL, the refusal first read `General OpenSslEngine problem`, as an independent tester (a model) saw. It now has the cause's message.

**Tests.** `RevokedCertificateTest`, `TlsClusterTest`, and Python's `test_tls.py`.

A review (a model) found that the proof holds for clients that must work with a lone node or cannot change: commands, `curl` and Kafka producers. A Java or Python scorer could require a peer's signature on a nonce before it sends its token, and would lose a lone node's stale answers.
