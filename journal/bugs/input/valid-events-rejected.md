# Valid events were rejected

Found by independent testers (models). A review pointed out the cluster time.

| trigger | cause | fix |
| --- | --- | --- |
| `apply` adds a field. | A batch named the version of its oldest event with an ignored property, but held records of a newer catalog. A leader with the older catalog took them for malformed. | Each record is checked against the current table when its batch is formed, and the batch keeps that version. |
| The leader refuses one record. | The client failed the whole batch. | It halves the batch until the record is alone. |
| A stream is created again with other types. | An event whose names were all known was rejected by the cached catalog. A declared source made every error final. | Every invalid event keeps its input, and is encoded again after a refresh. A source moves its hold to the new records. |
| The client's clock stops for over 5 minutes. | Its estimate of cluster time, a median of three samples, lagged for two refreshes. | A refresh serves its waiters only if the estimate agrees with the node that answered. |

Naming a batch's newest version was rejected, since that disables the leader's check for dropped fields.

**Cost.** A call with an invalid event, and the calls behind it, wait for a refresh: up to 10 ms and a round trip, and 200 ms
more for each refresh without a metadata leader. HTTP callers of one node share that wait.

`CatalogChangeTest` shows all four.
