package io.freshpipe.server.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;

/** Builds events and produce requests. */
final class TestRequests {
  static final short PRODUCE_VERSION = 8;
  static final long PRODUCER_ID = 7;

  private TestRequests() {}

  static String createEvent(Object id) {
    return createEvent(id, "\"amount\":5");
  }

  static String createEvent(Object id, String properties) {
    return "{\"event_id\":\"%s\",\"event_time\":%d,\"card_id\":\"c\",%s}"
        .formatted(id, System.currentTimeMillis(), properties);
  }

  static List<String> listIds(int count) {
    return IntStream.range(0, count).mapToObj(Integer::toString).toList();
  }

  static MemoryRecords createBatch(String codec, String... values) {
    return MemoryRecords.withRecords(
        Compression.of(codec).build(),
        Stream.of(values)
            .map(value -> new SimpleRecord(value == null ? null : value.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new));
  }

  static MemoryRecords createSequencedBatch(int sequence) {
    return createSequencedBatch(sequence, createEvent(sequence));
  }

  static MemoryRecords createSequencedBatch(int sequence, String... values) {
    return createEpochBatch(0, sequence, values);
  }

  static MemoryRecords createEpochBatch(int epoch, int sequence, String... values) {
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE,
        PRODUCER_ID,
        (short) epoch,
        sequence,
        Stream.of(values)
            .map(value -> new SimpleRecord(value.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new));
  }

  static ProduceRequestData createRequest(MemoryRecords... batches) {
    ProduceRequestData.TopicProduceData topic =
        new ProduceRequestData.TopicProduceData().setName("payments");
    for (MemoryRecords batch : batches) {
      topic
          .partitionData()
          .add(
              new ProduceRequestData.PartitionProduceData()
                  .setIndex(topic.partitionData().size())
                  .setRecords(batch));
    }
    ProduceRequestData request = new ProduceRequestData().setAcks((short) 1);
    request.topicData().add(topic);
    return request;
  }

  static byte[] encodeFrame(ProduceRequestData request) {
    RequestHeader header = new RequestHeader(ApiKeys.PRODUCE, PRODUCE_VERSION, "test", 1);
    return Utils.toArray(
        RequestUtils.serialize(header.data(), header.headerVersion(), request, PRODUCE_VERSION));
  }

  static List<Errors> listErrors(ProduceResponseData response) {
    return response.responses().stream()
        .flatMap(topic -> topic.partitionResponses().stream())
        .map(partition -> Errors.forCode(partition.errorCode()))
        .toList();
  }
}
