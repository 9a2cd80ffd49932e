# Kubernetes

## Problem

Card processors run their services on Kubernetes, whose usual habits are unsafe here: a pod that bootstraps by itself can found a second cluster, and a lower replica count deletes replicas.

## Decision

One StatefulSet, with Jobs for the two phases that create volumes. An init container writes each pod's `node.yaml` from the Secret, so a node has no option for Kubernetes.

| question | chosen | rejected, and why |
| --- | --- | --- |
| An operator? | A chart. | An operator would be a second control plane to test. |
| Which id has a pod's node? | The Secret maps ordinals to ids, and `init add-node` fills the lowest free ordinal. | The ordinal as the id, as a review proposed. A drained id never returns, so one could only shrink from the lowest ordinal, and lowering `nodeCount` once would have prevented all growth. |
| Where does a zone come from? | The Node's label, at each start. The cluster is formatted with one zone, and then separates the replicas. | `init --zones`: a StatefulSet cannot pin a pod to a zone, and a replaced volume may be in another. |
| Who knows that a node is drained? | A hook asks the cluster, with a token that can read only the status. | A template cannot reach the cluster, and a pod's readiness proves nothing. |
| `helm rollback`? | The same hook. Its default target after the installation is the revision of `phase=format`, which has no StatefulSet. | No check. The price is that Helm 4.2 leaves a refused rollback `pending-rollback`, which the test found. |
| What keeps the volumes apart? | The Jobs' spread is required, and each waits until all claims are bound. | Anti-affinity and a preferred spread alone. An independent tester (a model) let only one machine have capacity: the Jobs ran there in turn, and all volumes were in one zone. The nodes' spread stays preferred, so that a lost zone blocks no restart. |
| Seeds? | All nodes of the Secret. | A list in the pod's template, which would restart every pod when `nodeCount` changes. |

## Test

The scheduler is real too, so the test sees anti-affinity and zonal volumes. Pods share one network stack, and each listens on its own loopback address.
It takes 2.5 minutes on three CPUs and 3.7 on two. The rolling upgrade takes 45 s of that, since a stopping node waits for peers that have just started.
