# The status invented one blocked producer, and missed another

**Found by** a review. Unit tests reproduce both.

| symptom | cause | fix |
| --- | --- | --- |
| Two isolated refusals of Java writes, up to 10 s apart, were a critical problem. | `ProducerMonitor` merged all refusals within its retention. | A refusal continues a period only if the last one was under 1 s ago, or was the same partition's last result. |
| An HTTP producer with short timeouts and no source was not listed while another wrote to its stream. | All unnamed producers shared one period, which any success ended. | A body that is resent has a period of its own, by its hash. |

**Cost.** While an HTTP write has failed in the last 10 s, a node hashes the bodies of the others.

**Tests.** `ProducerMonitorTest#ignoresIsolatedRefusals`, `WriteFailuresTest#successOfAnotherUnnamedProducerHidesNoBlockedOne`.
