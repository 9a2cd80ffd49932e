package io.freshpipe.core.topic;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restored cluster from reading a topic without the fields and keys that its source added
 * after the backup. The first stored copy of an event is final, so their values would be null for
 * good. The hold is a {@link TopicState#loss}, which makes the views stale, and which an operator
 * can accept.
 */
public final class AddedFieldHold {
  private static final String PREFIX = "the stream got the fields [";
  private static final String SUFFIX =
      "] after the restored backup, and records that are read without them lose their values";
  private static final Pattern PATTERN =
      Pattern.compile(Pattern.quote(PREFIX) + "(.*?)" + Pattern.quote(SUFFIX));

  private AddedFieldHold() {}

  /** Returns {@code state} with a hold, if its stream has more fields or keys in {@code later}. */
  public static TopicState holdTopic(TopicState state, Catalog restored, Catalog later) {
    StreamSchema stream = restored.findStream(state.key().streamId());
    StreamSchema laterStream = later.findStream(state.key().streamId());
    if (stream == null || laterStream == null || !TopicKey.of(laterStream).equals(state.key())) {
      return state;
    }
    List<String> addedNames = new ArrayList<>(listNames(laterStream));
    addedNames.removeAll(listNames(stream));
    if (addedNames.isEmpty()) {
      return state;
    }
    String hold = PREFIX + String.join(", ", addedNames) + SUFFIX;
    return state.withLoss(state.loss() == null ? hold : hold + "; and " + state.loss());
  }

  /** Returns why the topic must not be read into {@code stream} yet, or null. */
  public static @Nullable String findWaitReason(TopicState state, StreamSchema stream) {
    Matcher hold = PATTERN.matcher(Objects.requireNonNullElse(state.loss(), ""));
    List<String> names = listNames(stream);
    return hold.lookingAt() && !names.containsAll(List.of(hold.group(1).split(", ", -1)))
        ? "%s; apply the pipeline with those fields, or run 'freshpipe accept-loss %s'"
            .formatted(hold.group(), stream.name())
        : null;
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

  /** Returns the command that reloads {@code state}, and ends a hold that is its only loss. */
  public static TopicCommand createRelease(TopicState state) {
    String loss = state.loss();
    return loss != null && PATTERN.matcher(loss).matches()
        ? new TopicCommand.AcceptLoss(state.key(), loss)
        : new TopicCommand.Load(state.key());
  }
}
