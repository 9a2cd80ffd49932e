# Revoking nodes

## Problem

A node's certificate lasts 820 days, and gives access to all data. Draining a node did not end that, and the only remedy
for a leaked key was a new authority with a stop of all nodes.

## Options

| option | result |
| --- | --- |
| An X.509 revocation list of serial numbers | Not built. `init renew` keeps no record of earlier serial numbers, so a node's older certificates would stay valid. It also needs a new file in every existing `node.yaml`. |
| A check in a trust manager | Not built. It covers no open connection, and a resumed session need not reach it. |
| Refuse nodes that the metadata lists as `REMOVED` | Built. It needs no action, but takes effect only after a drain, which needs three other nodes and a metadata leader. Alone, it would let the compromised node take part in its own removal. |
| `revoked_nodes` in `tokens.yaml` | Built. Nodes already reload that file every 2 s, and it works without a quorum. |

Both revoke a node id, not one certificate. A replacement machine gets a new id, as after any drain.

The check runs after the handshake. A listener first reads the hello, so that the refused node can log the reason. A dialer
closes at once. The predicate of injected network faults also covers revoked nodes, which stops file transfer and the
node's own client. Clients know of no revocation, so the authority can be rotated too: trust both, renew, trust the new one.

## Test on four hosts

The hosts were Debian 12 containers with systemd and sshd, each in its own network namespace.

- A running node was revoked. Both peers refused it within 1 s of loading the file, and its reads were `REFUSED`.
- A new node joined, and draining the revoked one took 6 s.
- The rotation restarted three nodes three times each. A writer that resent to the next node had all 1,560 events
  acknowledged, and the count was 1,560. Afterwards the old `ca.pem` and the old certificate both failed verification.

## What went wrong

- A drained node has no replicas, so `/readyz` stayed 200 while its peers refused every request that it forwarded. It now
  fails from `DRAINING` on. `cluster up` waits for every node, so it now asks a ready one which nodes are drained.
- In the first run, the replacement failed to join, and the test restarted a node anyway. Every partition then waited for
  the revoked node's report, as the restart rule requires, until `recover --trust-disk`. The procedure now warns of this.
- `add-node` took the highest directory's id plus one. After a removed node's directory was deleted, it issued that id
  again. It now counts revoked ids.

## Revoking by rotation

`# revoked:` lines in `ca.pem` protected only the bundled clients, and needed a parser in each. Every TLS client understands a
missing authority, so `revoke-node` now replaces it, and nodes reload their certificates.

| option | result |
| --- | --- |
| A new, unrelated authority | Not built. Removing a healthy node would lock out every client until it had the new file, and nodes could not connect while the files were being copied. |
| The old authority signs the new one as an intermediate | Not built. Released authorities have a path length of 0. |
| The new authority keeps the name, and the old key signs a self-issued link | Built. Such a certificate does not count against the path length. Nodes keep trusting the old authorities, since they refuse by node id. |

Each revocation adds a link to the chain. The JDK accepts 8 certificates from a client, so the newest 7 links are kept.

Deleting the parsers made clients trust nodes that 0.2.0 had revoked, as an independent tester (a model) showed. They now refuse a file with such a line.
