# A rekey holds writes, without limit while the metadata has no quorum

**Found by** an independent tester (a model). **Fixed** from feature level 5, by [staging](../../ending-a-rekey-without-a-hold.md), which also replaced the expected failures below. At level 4, this hold has no safe end without the metadata. With a quorum, it lasts up to 4 s, which fails a write with a shorter timeout.

Two metadata voters were paused during a hold. The stream's writes stayed `UNKNOWN`, also in a partition that had its quorum.

## Why a leader cannot end it

Take a leader that has reported its last copies, and whose replicas hear only each other and clients. These two runs look the same to it:

- In one, the rekey has ended. Other nodes accept the new key, and serve its views as `FRESH`.
- In the other, another partition has stopped with uncopied events, and the rekey has not ended.

It has three choices for a write.

| choice | what breaks |
| --- | --- |
| Accept it without the new key. | In the first run, nobody copies it, so fresh answers lack an acknowledged event. A later copy would be too late for their bounds. |
| Let the client add the new key. | In the second run, it precedes the copies of earlier events. That is [the bug that the hold fixed](rekey-copy-follows-live-event.md). |
| Wait. | Availability. |

A timeout or a lease does not tell the runs apart, since the end may have committed just before it. Nor does another phase, which has a last report too.
This is the blocking of atomic commit. A leader that has not yet reported could veto the end, but that would only shorten the window.

The argument assumes that the new key applies records in the order of arrival. If its leaders staged the producers' records until the copies were complete, no hold would be needed.
That needs a new kind of record, a second append of each, and duplicate detection that changes its verdict. It was not attempted.

A second design lets a leader end its hold after a timeout, and keeps the key's views unready until every leader has confirmed that it accepted no write without the key. If one did, the rekey
starts again. That needs a way to discard all of the key's records, since they may be out of order, and entity ids are shared between streams. It was not attempted either.

**Attempt.** Leaders accepted writes without the key in every phase, as they would after a local timeout. Both expected failures then passed, but acknowledged events were missing under the key:
6 of the 9 tests of `RandomRekeyTest` and two of `RekeyTest` failed.

A shorter limit is no fix either. Between a leader's last write without the key and its first with it, the last copies of all other partitions must be stored, and their delay has no bound.
Ending the hold earlier only means that a slow cluster never ends its rekey.

**Other streams.** The simulator found that a held write also delayed its client's writes to other streams, since a partition's batches have one order. HTTP and Kafka producers share their node's client.
**Fixed** for other keys. A leader now refuses a held write after 100 ms instead of 1 s. If records of other streams wait, the client then sends the rekeyed stream's records through its deferred writers.
A write that times out thus also names the hold, as does the status.

The cost is that a write can be in its backoff, of up to 200 ms, when a long hold ends. Decisions keep their own writers, of which a partition has 32.

A later write of the same key still waits. A client appends a key's events in the order of the calls, whatever their streams, so that write cannot be appended before the held one.

**Tests.** `RekeyLimitsTest.holdEndsWithoutAMetadataQuorum`, `writeWithAShortTimeoutSucceedsDuringTheLastCopies` and, for the same key, `holdDelaysNoWriteOfAnotherStream` are expected failures.
`holdDelaysNoWriteOfAnotherStreamAndKey` and `holdKeepsTheOrderOfAKeysEventsAcrossStreams` show the fix.

Checked by a review (a model): the argument holds for this protocol, after a leader's last report. It does not show that the outage is unavoidable, since staging or a veto would remove or shorten it.

A review (a model) found that the argument against a shorter limit holds for this protocol only.

A review (a model) found that the argument for the same key holds: the Java client promises that order for one producer, and other producers do not wait.
