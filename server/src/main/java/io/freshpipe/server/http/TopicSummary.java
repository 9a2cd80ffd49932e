package io.freshpipe.server.http;

import io.freshpipe.core.metadata.report.ClusterStatus;
import io.freshpipe.core.metadata.report.NodeHealth;
import io.freshpipe.core.metadata.topic.TopicReaderStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import tools.jackson.core.JsonGenerator;

/** The readers of one stream's topic, one for each part that has a running reader. */
record TopicSummary(String stream, String topic, List<TopicReaderStatus> readers) {
  static List<TopicSummary> listSummaries(ClusterStatus status) {
    return listSummaries(listReaders(status));
  }

  static List<TopicReaderStatus> listReaders(ClusterStatus status) {
    return status.nodes().stream()
        .flatMap(
            node ->
                Objects.requireNonNullElse(node.health(), NodeHealth.HEALTHY)
                    .topicReaders()
                    .stream())
        .toList();
  }

  static List<TopicSummary> listSummaries(List<TopicReaderStatus> readers) {
    Map<String, List<TopicReaderStatus>> readersByStream = new TreeMap<>();
    for (TopicReaderStatus reader : readers) {
      List<TopicReaderStatus> selected =
          readersByStream.computeIfAbsent(reader.stream(), _ -> new ArrayList<>());
      // During a handover, two readers have the same Kafka partitions.
      if (selected.stream()
          .allMatch(
              other ->
                  other.partCount() == reader.partCount()
                      && other.partIndex() != reader.partIndex())) {
        selected.add(reader);
      }
    }
    return readersByStream.values().stream()
        .map(
            selected ->
                new TopicSummary(
                    selected.getFirst().stream(), selected.getFirst().topic(), selected))
        .toList();
  }

  long sumCounts(ToLongFunction<TopicReaderStatus> getCount) {
    return readers.stream().mapToLong(getCount).sum();
  }

  void writeTo(JsonGenerator json) {
    json.writeStartObject();
    json.writeStringProperty("stream", stream);
    json.writeStringProperty("topic", topic);
    json.writeNumberProperty("lag_record_count", sumCounts(TopicReaderStatus::lagRecordCount));
    json.writeNumberProperty(
        "loaded_record_count", sumCounts(TopicReaderStatus::loadedRecordCount));
    json.writeNumberProperty("initial_record_count", sumCounts(TopicReaderStatus::loadRecordCount));
    json.writeNumberProperty(
        "expired_record_count", sumCounts(TopicReaderStatus::expiredRecordCount));
    json.writeNumberProperty(
        "ignored_tombstone_count", sumCounts(TopicReaderStatus::tombstoneCount));
    json.writeEndObject();
  }
}
