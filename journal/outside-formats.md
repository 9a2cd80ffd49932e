# Outside formats and services

An independent tester (a model) ran 21 public bug reports of other consumers against 0.4.0. The project's tests had one broker release, one registry and files from two writers, so each of these passed them.

## Causes

| symptom | cause | choice |
| --- | --- | --- |
| Keyed records in a format before Kafka 0.11 were invalid. | The reader used a record's key to mean "oversized", and hid real keys only in the current format. | Every format passes through `BoundedRecord`, and a header carries the mark. |
| Such a topic on Kafka 2.8 "was truncated". | That broker keeps no leader epochs, and Kafka's consumer takes "undefined" for a truncation. | A request names a leader epoch that is at least the position's, so a leader with epochs always finds its end. "Undefined" therefore skips the check. |
| Another context's schema decoded the records. | Ids were taken to be unique in a registry. | The subject is part of the request, of the cache's key and of the rule for impossible ids. References inherit their parent's context. A second request without the subject serves registries that filter by it. |
| Debezium's date was `20636`, and Parquet's was rejected. | Each parser chose one form before the field's type was known. | A `CalendarValue` has both forms, and the input rules choose. Always converting to text would have rejected the `long` fields that work today. |
| A Parquet map's entries were null. | Columns were bound once for each file, and a map's names differ by row. | The map is copied, and matched by the rules for a JSON object. |
| `{"type": "Address"}` stopped a topic. | Avro 1.12.2 refuses that form. | 1.12.1. Rewriting schemas would need a second parser. |
| A config provider was refused. | Settings were checked before their placeholders were resolved. | They are resolved first, so the resolved secrets are also redacted. |
| The registry's client ignored a TLS setting, redirects and `Retry-After`. | Only Kafka's `SSLContext` was used, and the JDK's client always checks host names. | Its own trust manager, for an empty algorithm. Refusing the setting would have stopped upgraded nodes that have it. |
| Nothing was uploaded on EKS. | The SDK loads its `sts` module by name, and the package lacked it. | The module. |
| Object Lock refused every upload. | Checksums were off, since not every server has the SDK's default. | `Content-MD5`, which all have. Parts now also have equal sizes. A cluster without a store identity shows the refusal of its own put. |
| A repeated deletion failed. | Google's store answers 404. | That is success. |

## Versioned buckets

An erasure was `COMPLETE` while noncurrent versions had the key, since a deletion there only adds a marker.

| option | verdict |
| --- | --- |
| Delete every version in each deletion. | No. It misses what 0.4.0 left, fails every collection under Object Lock, and takes versioning from users who erase nothing. |
| Refuse erasures in such a bucket. | No. Many companies require versioning. |
| Sweep the versions at the end of each collection, once the cluster has erased a key. | Chosen. The purge already follows keys until they are gone, so a refused version keeps the erasure waiting. Later sweeps cover deleted backups. |

The sweep spares every key that a manifest or a backup names, since its version may be the only copy after a mistaken deletion.
A bucket counts as versioned once an answer has a version id or a delete marker, so other buckets need no new permission.
A test on SeaweedFS 4.18 found that it lists an object from before versioning as current, even under a delete marker. So a key with a current marker has no current version, whatever the listing says.

## Addresses, proxies and files

| symptom | cause | choice |
| --- | --- | --- |
| Writes failed for 20 s after a node returned with a new address. | The JVM caches a lookup for 30 s, and a failed one for 10 s. | 1 s for both, with stale addresses while lookups fail. The cache belongs to the JVM, so a Java client's owner must set it. |
| The dashboard's lookup was a 403 behind nginx. | `Origin` was compared with the replaced `Host`. | The browser's `Sec-Fetch-Site: same-origin` suffices. Without it, the error names `Host`. |
| A bzip2 or Avro file "had no header row". | Whatever was not recognized was CSV. | A table of magic numbers. |
| `--decimal-mark comma` left a label as text. | Only the id, time and keys passed the import's parser. | A column's type is inferred under both marks, which also gives a warning without the option. |

## Debezium's dates outside Avro

They are still integers. Confluent's Protobuf converter writes no logical name for such a field, and neither has JSON without a schema, so nothing can tell a date from a count.
A JSON Schema has the name as its `title`. But valid JSON needs no registry today: waiting for one would make its outage stop these topics, and using it only when it answers would store two forms of one value.
