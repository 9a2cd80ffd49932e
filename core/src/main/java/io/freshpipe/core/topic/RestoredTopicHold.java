package io.freshpipe.core.topic;

import io.freshpipe.protocol.catalog.RetentionGrowth;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restored cluster from reading a topic until the stream has the fields and keys that its
 * source added after the backup, and accepts the records and event times that the source accepted.
 * Each record is read once, so those values or events would be lost. The hold is a {@link
 * TopicState#loss}, which makes the views stale, and which an operator can accept.
 */
public final class RestoredTopicHold {
  static final String SEPARATOR = "; and ";
  private static final String FIELDS_FORMAT =
      "the stream got the fields [%s] after the restored backup, and records that are read without them lose their values";
  private static final String RETENTION_FORMAT =
      "the stream accepted events from %s on after the restored backup, and its retention is now limited to later ones";
  private static final String UNKNOWN_FIELD_HOLD =
      "the stream got 'on_unknown_field: ignore' after the restored backup, and records with such a field would be invalid";
  private static final Pattern FIELDS_PATTERN = compileFormat(FIELDS_FORMAT);
  private static final Pattern RETENTION_PATTERN = compileFormat(RETENTION_FORMAT);

  private RestoredTopicHold() {}

  private static Pattern compileFormat(String format) {
    return Pattern.compile(Pattern.quote(format).replace("%s", "\\E(.*)\\Q"));
  }

  /**
   * Returns {@code state} with a hold for what {@code stream}, as restored from a backup at {@code
   * timeMillis}, lacks of its {@code laterStreams}.
   */
  public static TopicState holdTopic(
      TopicState state, StreamSchema stream, List<StreamSchema> laterStreams, long timeMillis) {
    List<String> losses = new ArrayList<>();
    List<String> names = listNames(stream);
    List<String> addedNames =
        laterStreams.stream()
            .flatMap(later -> listNames(later).stream())
            .filter(name -> !names.contains(name))
            .distinct()
            .toList();
    if (!addedNames.isEmpty()) {
      losses.add(FIELDS_FORMAT.formatted(String.join(", ", addedNames)));
    }
    if (stream.rejectsUnknownFields()
        && !laterStreams.stream().allMatch(StreamSchema::rejectsUnknownFields)) {
      losses.add(UNKNOWN_FIELD_HOLD);
    }
    laterStreams.stream()
        .map(later -> computeStartTime(later, timeMillis))
        .min(Long::compare)
        .filter(startTime -> refusesEvents(stream, startTime, timeMillis))
        .ifPresent(
            startTime -> losses.add(RETENTION_FORMAT.formatted(Instant.ofEpochMilli(startTime))));
    if (losses.isEmpty()) {
      return state;
    }
    losses.addAll(listLosses(state));
    return state.withLoss(String.join(SEPARATOR, losses));
  }

  /**
   * Returns why the topic must not be read into {@code stream} yet, or null. A {@code timeMillis}
   * that is too early never ends a hold.
   */
  public static @Nullable String findWaitReason(
      TopicState state, StreamSchema stream, long timeMillis) {
    return listLosses(state).stream()
        .map(loss -> describeWait(loss, stream, timeMillis))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private static @Nullable String describeWait(String loss, StreamSchema stream, long timeMillis) {
    Matcher fields = FIELDS_PATTERN.matcher(loss);
    Matcher retention = RETENTION_PATTERN.matcher(loss);
    String action;
    if (fields.matches()
        && !listNames(stream).containsAll(List.of(fields.group(1).split(", ", -1)))) {
      action = "apply the pipeline with those fields";
    } else if (loss.equals(UNKNOWN_FIELD_HOLD) && stream.rejectsUnknownFields()) {
      action = "apply the pipeline with that setting";
    } else if (retention.matches()
        && refusesEvents(stream, Instant.parse(retention.group(1)).toEpochMilli(), timeMillis)) {
      action =
          "repeat the 'finalize-upgrade' or 'drop' that ended that limit and apply the pipeline again";
    } else {
      return null;
    }
    return "%s; %s, or run 'freshpipe accept-loss %s'".formatted(loss, action, stream.name());
  }

  /** Returns whether a limited extension refuses retained events from {@code startTime} on. */
  private static boolean refusesEvents(StreamSchema stream, long startTime, long timeMillis) {
    return computeStartTime(stream, timeMillis)
        > Math.max(startTime, timeMillis - stream.retentionMillis());
  }

  /** Unlike the expiry time, this keeps the limit of an extension after {@code timeMillis}. */
  private static long computeStartTime(StreamSchema stream, long timeMillis) {
    RetentionGrowth growth = stream.retentionGrowth();
    return Math.max(
        timeMillis - stream.retentionMillis(),
        growth == null ? Long.MIN_VALUE : growth.startTime());
  }

  /** A record that has only an added key would be stored as invalid without that key. */
  private static List<String> listNames(StreamSchema stream) {
    List<String> fieldNames = stream.fields().stream().map(StreamSchema.Field::name).toList();
    return Stream.concat(
            fieldNames.stream(),
            stream.keys().stream()
                .map(key -> fieldNames.get(key.fieldIndex()) + " as the key " + key.entity()))
        .toList();
  }

  static List<String> listLosses(TopicState state) {
    String loss = state.loss();
    return loss == null ? List.of() : List.of(loss.split(SEPARATOR, -1));
  }

  /** Returns the command that reloads {@code state}, and ends holds that are its only losses. */
  public static TopicCommand createRelease(TopicState state) {
    String loss = state.loss();
    return loss != null && listLosses(state).stream().allMatch(RestoredTopicHold::isHold)
        ? new TopicCommand.AcceptLoss(state.key(), loss)
        : new TopicCommand.Load(state.key());
  }

  private static boolean isHold(String loss) {
    return loss.equals(UNKNOWN_FIELD_HOLD)
        || FIELDS_PATTERN.matcher(loss).matches()
        || RETENTION_PATTERN.matcher(loss).matches();
  }
}
