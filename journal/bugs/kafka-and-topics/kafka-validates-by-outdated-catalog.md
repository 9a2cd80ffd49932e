# The Kafka listener validated records by an outdated catalog

Found by an independent tester (a model).

## How it showed

A stream was dropped and created with another field type while the producer's node was cut off. All 300 acknowledged, valid
records were neither applied nor listed as rejected. The same node also ignored a change of `on_invalid`.

## Cause

The listener compared two local copies of the catalog, which were equally old. It called the records invalid, and stored them under
the dropped stream's id, whose entries expire at once.

## Fix

Before it acts on an invalid record, or an unknown topic or property, `ProduceHandler` confirms that its node has every command that has
succeeded, and decodes again if the version has changed. Without a confirmation, the batch gets `REQUEST_TIMED_OUT`, which producers
retry. A refresh of the client alone is not enough: its catalog has no `on_invalid`, so the node must reach the same version. The
metadata leader also confirms no rejected record of a dropped stream, which covers listeners of earlier releases.

## Cost

Such a write asks its node for the lease of `RoutingService`. Without one, it waits for a round trip with a majority of one
partition. See journal/bugs/kafka-and-topics/kafka-slow-without-metadata-leader.md.

## Tests

`PipelineChangeTest`, and `RejectedStoreSimulationTest.confirmsNoRecordOfADroppedStream`.
