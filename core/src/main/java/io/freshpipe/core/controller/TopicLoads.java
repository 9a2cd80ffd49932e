package io.freshpipe.core.controller;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.topic.LaterTopics;
import io.freshpipe.core.metadata.topic.TopicKey;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamTopic;
import java.util.List;
import java.util.function.Function;

/**
 * Records in the catalog when initial loads ran, whose events a training set treats as imported,
 * and the end times by which a restore finds changes that the newest catalog no longer shows.
 */
final class TopicLoads {
  private TopicLoads() {}

  /**
   * Ends the loads of the topics that {@code applied} replaces, and opens those of its new ones.
   * After the restore of a cold copy, it also holds and reports them.
   */
  static Catalog updateLoads(Catalog previous, Catalog applied, long timeMillis) {
    boolean followsRestore =
        previous.streams().stream()
            .anyMatch(stream -> RetentionHorizons.holdsTopics(stream, timeMillis));
    return mapTopics(
        LaterTopics.recordRepeatedChanges(previous, applied, followsRestore),
        stream -> {
          StreamSchema earlier = previous.findStream(stream.id());
          StreamTopic topic =
              earlier == null ? stream.getTopic() : recordEndTimes(earlier, stream, timeMillis);
          if (earlier != null
              && topic.hasReader()
              && earlier.getTopic().generation() == topic.generation()) {
            return topic;
          }
          StreamTopic ended = topic.endLoad(/* minStartTime= */ 0, timeMillis);
          return topic.hasReader() && topic.start() == StreamTopic.Start.EARLIEST
              ? ended.openLoad(timeMillis)
              : ended;
        });
  }

  private static StreamTopic recordEndTimes(
      StreamSchema earlier, StreamSchema stream, long timeMillis) {
    StreamTopic topic = stream.getTopic();
    if (!earlier.getTopic().hasReader()) {
      return topic;
    }
    boolean hasEnded = !topic.hasReader() || topic.generation() != earlier.getTopic().generation();
    boolean stopsIgnoring =
        !earlier.rejectsUnknownFields() && (hasEnded || stream.rejectsUnknownFields());
    // A restore compares the times of two catalogs, so they must rise also after a clock step.
    return topic.withEndTimes(
        hasEnded ? Math.max(timeMillis, topic.lastEndTime() + 1) : topic.lastEndTime(),
        stopsIgnoring ? Math.max(timeMillis, topic.ignoreEndTime() + 1) : topic.ignoreEndTime());
  }

  static CommandEffect endLoad(AdminCommand.EndTopicLoad command, Catalog catalog) {
    Catalog ended =
        mapTopics(
            catalog,
            stream ->
                TopicKey.of(stream).equals(command.key())
                    ? stream.getTopic().endLoad(command.startTime(), command.endTime())
                    : stream.getTopic());
    return new CommandEffect(
        AdminResult.of(AdminResult.Status.OK, "the initial load has ended"),
        ended.equals(catalog) ? null : ended,
        List.of());
  }

  private static Catalog mapTopics(
      Catalog catalog, Function<StreamSchema, StreamTopic> computeTopic) {
    return catalog.withStreams(
        catalog.streams().stream()
            .map(
                stream ->
                    stream.topic() == null ? stream : stream.withTopic(computeTopic.apply(stream)))
            .toList());
  }
}
