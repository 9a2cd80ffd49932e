package io.freshpipe.client;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.NodeAddress;
import io.freshpipe.protocol.message.RoutingTable;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A small catalog, with events for it. */
public final class Fixtures {
  public static final long CLUSTER_TIME = Instant.parse("2027-01-07T12:00:00Z").toEpochMilli();
  public static final int PARTITION_COUNT = 6;

  private Fixtures() {}

  /**
   * Creates a table in which nodes 1 to 3 hold every partition, and node 1 is the preferred leader.
   */
  public static RoutingTable createTable(
      long version, IntFunction<String> addressByNode, String... extraFields) {
    List<StreamSchema.Field> fields =
        new ArrayList<>(
            List.of(
                new StreamSchema.Field("card_id", FieldType.STRING),
                    new StreamSchema.Field("device_id", FieldType.LONG),
                new StreamSchema.Field("amount", FieldType.LONG),
                    new StreamSchema.Field("score", FieldType.DOUBLE),
                new StreamSchema.Field("approved", FieldType.BOOLEAN),
                    new StreamSchema.Field("note", FieldType.STRING)));
    Arrays.stream(extraFields)
        .forEach(name -> fields.add(new StreamSchema.Field(name, FieldType.STRING)));
    StreamSchema stream =
        new StreamSchema(
            1,
            "payments",
            Duration.ofDays(35).toMillis(),
            fields,
            List.of(
                new StreamSchema.KeyBinding(1, "card", 0),
                new StreamSchema.KeyBinding(2, "device", 1)),
            "event_id",
            "event_time",
            List.of());
    ViewDefinition view =
        new ViewDefinition(
            1,
            "cards",
            1,
            1,
            "card",
            List.of(
                new ViewDefinition.Feature(
                    "count", 1, FeatureFunction.COUNT, null, null, 1000, 1, 0)),
            List.of());
    return new RoutingTable(
        version,
        IntStream.rangeClosed(1, 3)
            .mapToObj(id -> new NodeAddress(id, "", addressByNode.apply(id), "", ""))
            .toList(),
        Collections.nCopies(PARTITION_COUNT, List.of(1, 2, 3)),
        new Catalog(
            List.of(stream), List.of(new ViewEntry(view, ViewState.READY, true, 0, null)), 2));
  }

  /** Creates an event for one card. {@code overrides} alternates names and values. */
  public static Map<String, Object> createEvent(String eventId, Object... overrides) {
    Map<String, Object> event =
        new HashMap<>(Map.of("event_id", eventId, "event_time", CLUSTER_TIME, "card_id", "c-1"));
    for (int i = 0; i < overrides.length; i += 2) {
      event.put((String) overrides[i], overrides[i + 1]);
    }
    return event;
  }
}
