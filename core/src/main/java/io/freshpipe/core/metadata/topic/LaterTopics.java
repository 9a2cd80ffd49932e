package io.freshpipe.core.metadata.topic;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.PostBackupChanges;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamTopic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Maintains a catalog's {@link PostBackupChanges}. They are kept by stream name, since a repeated
 * {@code apply} can assign another id. An entry with a topic change stays until an operator accepts
 * the loss, and any other one until its {@link RestoredTopicHold} ends.
 */
public final class LaterTopics {
  /** For this long after an {@code apply}'s time, readers may follow the former catalog. */
  private static final long APPLY_DELAY_MILLIS = 2000;

  private LaterTopics() {}

  /**
   * Adds the changes of {@code laterCatalogs} to {@code restored}, a backup's at that time. What a
   * topic's lookups read may have had later writes even if there is no later catalog.
   */
  public static Catalog recordChanges(
      Catalog restored, List<Catalog> laterCatalogs, long timeMillis) {
    Map<String, PostBackupChanges> changesByName = new HashMap<>(restored.getPostBackupChanges());
    for (StreamSchema stream : restored.streams()) {
      List<String> lookupInputs = RestoredTopicHold.listLookupInputs(stream);
      if (stream.getTopic().hasReader() && !lookupInputs.isEmpty()) {
        changesByName.merge(
            stream.name(),
            PostBackupChanges.ofLookupInputs(lookupInputs),
            PostBackupChanges::merge);
      }
    }
    for (Catalog laterCatalog : laterCatalogs) {
      for (StreamSchema later : laterCatalog.streams()) {
        StreamSchema stream = restored.findStream(later.name());
        boolean hasTopicChange =
            later.getTopic().generation() > 0 && (stream == null || !hasKnownTopic(stream, later));
        if (hasTopicChange || (stream != null && stream.getTopic().hasReader())) {
          changesByName.merge(
              later.name(),
              RestoredTopicHold.describeStream(
                  later, timeMillis, hasTopicChange, hasIgnoredFields(stream, later)),
              PostBackupChanges::merge);
        }
      }
    }
    return updateCatalog(restored.withPostBackupChanges(changesByName), timeMillis);
  }

  /**
   * Adds the changes that {@code restored}, the newest catalog, got after {@code timeMillis}. The
   * logs may lack the records that were read before such a change.
   *
   * @param states those before {@code timeMillis}. Below feature level 4, only they show that a
   *     topic has ended.
   */
  public static Catalog recordEndedTopics(
      Catalog restored, List<TopicState> states, long timeMillis) {
    Map<String, PostBackupChanges> changesByName = new HashMap<>(restored.getPostBackupChanges());
    long minChangeTime = Math.max(0, timeMillis - APPLY_DELAY_MILLIS);
    for (StreamSchema stream : restored.streams()) {
      StreamTopic topic = stream.getTopic();
      boolean hasTopicChange =
          topic.lastEndTime() > minChangeTime
              || states.stream().anyMatch(state -> hasEnded(state.key(), stream));
      boolean hasIgnoredFields = topic.ignoreEndTime() > minChangeTime;
      if (hasTopicChange || hasIgnoredFields) {
        changesByName.merge(
            stream.name(),
            RestoredTopicHold.describeStream(stream, timeMillis, hasTopicChange, hasIgnoredFields),
            PostBackupChanges::merge);
      }
    }
    return replaceChanges(restored, changesByName);
  }

  /** Holds each topic of a restored cold copy, since any stream may have changed after the copy. */
  public static Catalog recordUnknownChanges(Catalog restored) {
    Map<String, PostBackupChanges> changesByName = new HashMap<>(restored.getPostBackupChanges());
    for (StreamSchema stream : restored.streams()) {
      if (stream.getTopic().hasReader()) {
        changesByName.merge(stream.name(), PostBackupChanges.UNKNOWN, PostBackupChanges::merge);
      }
    }
    return restored.withPostBackupChanges(changesByName);
  }

  /**
   * Records the topics that {@code applied} ends or starts after a restore. One that ends while it
   * is held until {@code accept-loss} has unread records.
   *
   * @param mayRepeatApply whether a new topic may be one that the source has read. It is held, and
   *     with {@code start: latest} it also skips records.
   */
  public static Catalog recordRepeatedChanges(
      Catalog previous, Catalog applied, boolean mayRepeatApply) {
    Map<String, PostBackupChanges> changesByName = new HashMap<>(applied.getPostBackupChanges());
    for (StreamSchema stream : applied.streams()) {
      StreamSchema earlier = previous.findStream(stream.id());
      PostBackupChanges changes = changesByName.get(stream.name());
      if (changes != null
          && (changes.isUnknown() || changes.lookupInputs() != null)
          && earlier != null
          && earlier.getTopic().hasReader()
          && hasEnded(TopicKey.of(earlier), stream)) {
        changesByName.merge(
            stream.name(), PostBackupChanges.TOPIC_CHANGE, PostBackupChanges::merge);
      }
      if (mayRepeatApply
          && stream.getTopic().hasReader()
          && (earlier == null || !TopicKey.of(earlier).equals(TopicKey.of(stream)))) {
        changesByName.merge(stream.name(), PostBackupChanges.UNKNOWN, PostBackupChanges::merge);
        if (stream.getTopic().start() == StreamTopic.Start.LATEST) {
          changesByName.merge(
              stream.name(), PostBackupChanges.TOPIC_CHANGE, PostBackupChanges::merge);
        }
      }
    }
    return applied.withPostBackupChanges(changesByName);
  }

  private static boolean hasEnded(TopicKey key, StreamSchema stream) {
    return key.streamId() == stream.id()
        && key.generation() <= stream.getTopic().generation()
        && !(stream.getTopic().hasReader() && TopicKey.of(stream).equals(key));
  }

  /**
   * Returns whether a topic was read with {@code on_unknown_field: ignore} between {@code stream}
   * and {@code later}. The apply that ends another hold may also repeat a later {@code reject}.
   */
  private static boolean hasIgnoredFields(@Nullable StreamSchema stream, StreamSchema later) {
    long ignoreEndTime = later.getTopic().ignoreEndTime();
    return stream == null
        ? ignoreEndTime > 0
        : (stream.getTopic().hasReader() && !stream.rejectsUnknownFields())
            || ignoreEndTime > stream.getTopic().ignoreEndTime();
  }

  /**
   * Returns whether {@code later} has the topic of {@code stream}, or one that preceded it. A
   * replacement that was restored from an older backup can have either under a lower generation.
   */
  private static boolean hasKnownTopic(StreamSchema stream, StreamSchema later) {
    StreamTopic topic = stream.getTopic();
    StreamTopic laterTopic = later.getTopic();
    if (stream.id() != later.id() || laterTopic.generation() > topic.generation()) {
      return false;
    }
    boolean isSame =
        topic.name().equals(laterTopic.name())
            && (!topic.hasReader() || topic.cluster().equals(laterTopic.cluster()));
    return isSame
        || (laterTopic.generation() < topic.generation()
            && laterTopic.lastEndTime() <= topic.lastEndTime());
  }

  /** Removes the entries that have ended, and gives each stream with a topic change its source. */
  public static Catalog updateCatalog(Catalog catalog, long timeMillis) {
    Map<String, PostBackupChanges> changesByName = new HashMap<>(catalog.getPostBackupChanges());
    for (StreamSchema stream : catalog.streams()) {
      PostBackupChanges changes = changesByName.get(stream.name());
      if (changes != null
          && !changes.hasTopicChange()
          && RestoredTopicHold.findWaitReason(changes, stream, timeMillis) == null) {
        changesByName.remove(stream.name());
      }
    }
    return replaceChanges(catalog, changesByName);
  }

  /**
   * Ends only the wait of {@code streamName} for its lookups' inputs, since the operator needs any
   * other hold or report until its own step is done. Returns null if it has no such wait.
   */
  public static @Nullable Catalog releaseLookupHold(
      Catalog catalog, String streamName, long timeMillis) {
    Map<String, PostBackupChanges> changesByName = new HashMap<>(catalog.getPostBackupChanges());
    PostBackupChanges changes = changesByName.get(streamName);
    if (changes == null || changes.lookupInputs() == null) {
      return null;
    }
    changesByName.put(streamName, changes.withoutLookupInputs());
    return updateCatalog(catalog.withPostBackupChanges(changesByName), timeMillis);
  }

  /** Removes the entry and the source of {@code streamName}. */
  public static Catalog acceptLoss(Catalog catalog, String streamName) {
    Map<String, PostBackupChanges> changesByName = new HashMap<>(catalog.getPostBackupChanges());
    changesByName.remove(streamName);
    List<StreamSchema> streams =
        catalog.streams().stream()
            .map(stream -> stream.name().equals(streamName) ? removeSource(stream) : stream)
            .toList();
    return catalog.withStreams(streams).withPostBackupChanges(changesByName);
  }

  private static StreamSchema removeSource(StreamSchema stream) {
    List<String> sources = new ArrayList<>(stream.sources());
    return sources.removeIf(PostBackupChanges::isSourceName) ? stream.withSources(sources) : stream;
  }

  /** A source without an entry stays, since release 0.3.0 drops only the entry. */
  private static Catalog replaceChanges(
      Catalog catalog, Map<String, PostBackupChanges> changesByName) {
    List<StreamSchema> streams = new ArrayList<>();
    for (StreamSchema stream : catalog.streams()) {
      List<String> sources = new ArrayList<>(stream.sources());
      PostBackupChanges changes = changesByName.get(stream.name());
      if (changes != null
          && changes.hasTopicChange()
          && sources.stream().noneMatch(PostBackupChanges::isSourceName)) {
        sources.add(PostBackupChanges.SOURCE_NAME);
      }
      streams.add(sources.equals(stream.sources()) ? stream : stream.withSources(sources));
    }
    return catalog.withStreams(streams).withPostBackupChanges(changesByName);
  }
}
