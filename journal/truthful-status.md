# Truthful status

## Problem

The dashboard said "Within budget" while every write was `UNKNOWN`, an active view had failed, or a source was 145 s
behind. With two of three nodes killed it showed two up. It and `freshpipe status` each judged health by their own rules,
and mostly from watermark ages. The only alert on writes counted HTTP.

## Decisions

| question | choice | rejected, and why |
| --- | --- | --- |
| Who judges health? | The node, once, in `problems`. | The page and the command: their rules had already diverged. |
| Where are failed writes seen? | Replicas record their refusals, and the HTTP and Kafka listeners their timeouts. Node reports carry both. | The answering node's metrics: the producer may use another node. |
| What is a node's state? | The metadata's, corrected by its current report. | The metadata's alone: changing it needs the quorum that the failure has taken. |
| How does the page refresh? | It patches the existing elements. | Replacing them lost 6 of 30 clicks. Skipping a focused list kept a green 21 ms for a partition 4.4 s old. |

A Java client that reaches no node is invisible to the cluster. Only a declared source shows that.

## Refused reads

An independent tester (a model) delayed a stage by 500 ms on all nodes. 80% of `latest` reads timed out, and the verdict was "Within budget", since no age reached 1 s.
No threshold on ages can follow each caller's timeout, so nodes now count outcomes: the results of HTTP reads, and the responses of replicas for other clients. Clients hide one replica's refusals, so those count only above a third.

The same test found three outdated figures. A partition named only its slowest replica. A blocked producer stayed listed for 10 s, and now leaves with its next acknowledgment.
The event rate was that of the last whole 10 s. One second of samples was too noisy, so the window now shrinks only at a significant change.
