package io.freshpipe.bench.run;

import io.freshpipe.bench.check.TrackedWrite;
import io.freshpipe.bench.check.WriteOutcome;
import io.freshpipe.bench.workload.GeneratedEvent;
import io.freshpipe.bench.workload.KeySpace;
import io.freshpipe.bench.workload.StreamModel;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.EventBuilder;
import io.freshpipe.client.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Converts events to the client's form, and results to the checker's. One thread uses an instance.
 */
final class EventEncoder {
  private static final long[] NO_OFFSETS = {};

  private final List<EventBuilder> builders = new ArrayList<>();
  private final List<int[]> fieldIndexes = new ArrayList<>();

  EventEncoder(Workload workload, Function<String, EventBuilder> createBuilder) {
    for (StreamModel stream : workload.getStreams()) {
      EventBuilder builder = createBuilder.apply(stream.name());
      builders.add(builder);
      fieldIndexes.add(stream.fieldNames().stream().mapToInt(builder::getFieldIndex).toArray());
    }
  }

  List<EncodedEvent> encodeWrites(List<TrackedWrite> writes) {
    List<EncodedEvent> encoded = new ArrayList<>(writes.size());
    for (TrackedWrite write : writes) {
      encoded.add(encodeEvent(write.getEvent()));
    }
    return encoded;
  }

  private EncodedEvent encodeEvent(GeneratedEvent event) {
    EventBuilder builder =
        builders.get(event.stream().id()).begin(event.eventId(), event.eventTime());
    int[] indexes = fieldIndexes.get(event.stream().id());
    for (int field = 0; field < indexes.length; field++) {
      switch (event.getSentValue(field)) {
        case null -> {}
        case Long value -> builder.setLong(indexes[field], value);
        case Double value -> builder.setDouble(indexes[field], value);
        case Boolean value -> builder.setBoolean(indexes[field], value);
        case Object value -> builder.setString(indexes[field], value.toString());
      }
    }
    return builder.build();
  }

  static List<WriteOutcome> convertResults(List<TrackedWrite> writes, List<WriteResult> results) {
    List<WriteOutcome> outcomes = new ArrayList<>(writes.size());
    for (int index = 0; index < writes.size(); index++) {
      WriteResult result = results.get(index);
      List<KeySpace> keySpaces = writes.get(index).getEvent().stream().keySpaces();
      long[] offsets = result.isAcknowledged() ? new long[keySpaces.size()] : NO_OFFSETS;
      for (int slot = 0; slot < offsets.length; slot++) {
        offsets[slot] =
            Objects.requireNonNull(
                result.offsets().get(keySpaces.get(slot).getEntity()),
                "an acknowledgment lacks an entity's offset");
      }
      WriteOutcome.Status status =
          switch (result.status()) {
            case ACCEPTED -> WriteOutcome.Status.ACCEPTED;
            case DUPLICATE -> WriteOutcome.Status.DUPLICATE;
            case REJECTED -> WriteOutcome.Status.REJECTED;
            case UNKNOWN -> WriteOutcome.Status.UNKNOWN;
          };
      outcomes.add(
          new WriteOutcome(
              writes.get(index), status, offsets, Objects.requireNonNullElse(result.error(), "")));
    }
    return outcomes;
  }
}
