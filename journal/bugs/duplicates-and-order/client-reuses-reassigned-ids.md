# An open client wrote with reassigned ids

Found by independent testers (models). After a restore, an `EventBuilder`'s refunds were acknowledged and stored as
chargebacks, and two fields were swapped. A client that outlived its cluster did the same in a new cluster at the same addresses.

Records hold a stream id, an entity id and field indexes. A restore or a new cluster assigns them anew, and the client labeled
old records with whatever metadata version it had last seen.

| state of the event | fix |
| --- | --- |
| Not yet dispatched | It keeps its schema (`EventLayout`). If the catalog gives an id another name, the record is decoded and encoded again by name. |
| Queued or in flight | It is `UNKNOWN`. Encoding it again there was rejected: the former stream may have taken its other keys, and its partitions may change. |
| Bound for another `cluster_id` | The handshake names the cluster, and the client refuses all but its first. |
| Bound for a cluster that was rebuilt with the same id, or restored without `restore` | A write carries a hash of each stream's names, which the leader compares with its own. The write is `UNKNOWN`, and its error says why. |

Decoding cannot recover a converted value, such as `"007"` in a long field. If a type has changed too, the event is `UNKNOWN` until the
caller encodes it again.

**Cost.** An outdated builder's events are encoded twice, the second time on the event loop. A write has about 12 more bytes for each of its
streams. A client no longer follows a cluster that is rebuilt with another id.

Tests: `CatalogChangeTest`, `FreshpipeClientTest.clientRefusesAnotherClusterAtTheSameAddress` and `StreamFingerprintTest`.
