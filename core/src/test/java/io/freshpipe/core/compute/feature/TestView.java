package io.freshpipe.core.compute.feature;

import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.core.storage.rowstore.TestRows;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.EvaluationRules;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamSchema.Field;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Derived;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.ReadArguments;
import io.freshpipe.protocol.record.ValueTag;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Drives a projector and its rows through their public API, and decodes answers. */
final class TestView implements AutoCloseable {
  static final long NOW = 1_799_323_200_000L;
  static final long MINUTE = 60_000;
  static final long HOUR = 60 * MINUTE;
  static final List<Field> FIELDS =
      List.of(
          new Field("amount", FieldType.LONG),
          new Field("merchant", FieldType.STRING),
          new Field("score", FieldType.DOUBLE),
          new Field("approved", FieldType.BOOLEAN));

  private static final Catalog CATALOG =
      new Catalog(List.of(createStream(1), createStream(2)), List.of(), 2);

  /** A decoded {@link ValueTag#ERROR}. */
  record FeatureError(String reason) {}

  /** A decoded {@link ValueTag#INCOMPLETE_FEATURES}. */
  record IncompleteFeatures(List<Integer> indexes) {}

  final ViewProgram program;
  final Projector projector;
  final TestRows rows;
  private final AnswerComposer composer;
  private long nextOffset;

  TestView(Feature... features) {
    this(compileView(List.of(features), List.of()));
  }

  TestView(List<Feature> features, List<Derived> derived) {
    this(compileView(features, derived));
  }

  TestView(ViewProgram program) {
    this(new TestRows(program, 1L << 30, 4L << 30));
  }

  TestView(TestRows rows) {
    this.rows = rows;
    program = rows.getProgram();
    projector = program.createProjector();
    ViewEntry view = new ViewEntry(program.getDefinition(), ViewState.READY, true, 0, null);
    composer =
        new AnswerComposer(
            view,
            CATALOG.withViews(List.of(view)),
            ViewScopes.compileDerived(
                view.definition(), ViewScopes.analyzeResultTypes(view.definition(), CATALOG)));
  }

  static ViewProgram compileView(List<Feature> features, List<Derived> derived) {
    return ViewProgram.compile(
        new ViewDefinition(1, "view", 1, 1, "card", features, derived), CATALOG);
  }

  static ViewProgram compileViewWithExactSums(List<Feature> features) {
    return ViewProgram.compile(
        new ViewDefinition(1, "view", 1, 1, "card", features, List.of()),
        CATALOG.withEvaluationRules(new EvaluationRules(1, List.of())));
  }

  /** Compiles features of stream 1 as if it had gained their key later. */
  static ViewProgram compileViewOfAddedKey(List<Feature> features) {
    StreamSchema stream =
        createStream(1).withKeys(List.of(new StreamSchema.KeyBinding(1, "card", 1, 1, 2, null)));
    return ViewProgram.compile(
        new ViewDefinition(1, "view", 1, 1, "card", features, List.of()),
        CATALOG.withStreams(List.of(stream)));
  }

  /** Creates a feature of stream 1 named after its function, with the default resolution. */
  static Feature createFeature(FeatureFunction function, String value, long windowMillis) {
    String name = function.name().toLowerCase(Locale.ROOT) + "_" + windowMillis;
    return new Feature(
        name, 1, function, value, null, windowMillis, Math.max(1, windowMillis / 30), 3);
  }

  void applyEvents(long evictionTime, TestEvent... events) {
    applyEvents(evictionTime, List.of(events));
  }

  /** Projects the events into one batch, and applies a copy made through its wire format. */
  void applyEvents(long evictionTime, List<TestEvent> events) {
    UpdateBatch batch = new UpdateBatch();
    events.forEach(event -> projectEvent(event, batch));
    ByteWriter encoded = new ByteWriter();
    batch.writeTo(encoded);
    UpdateBatch copy = new UpdateBatch();
    copy.readFrom(new ByteReader(encoded.toByteArray()));
    rows.applyUpdates(copy, evictionTime);
  }

  void projectEvent(TestEvent event, UpdateBatch batch) {
    byte[] key = ("#" + event.key()).getBytes(StandardCharsets.UTF_8);
    projector.projectEvent(
        event.streamId(), key, 1, key.length - 1, event, nextOffset++, event.backfill(), batch);
  }

  List<Object> readFeatures(String key, long evaluatedAt) {
    ByteWriter output = new ByteWriter();
    ByteWriter groupFeatures = new ByteWriter();
    rows.writeFeatures(key.getBytes(StandardCharsets.UTF_8), evaluatedAt, groupFeatures);
    if (groupFeatures.getSize() > 0) {
      composer.beginAnswer(ReadArguments.NONE);
      composer.writeAnswer(groupFeatures, evaluatedAt, Integer.MAX_VALUE, output);
    }
    return decodeValues(output);
  }

  static List<Object> decodeValues(ByteWriter answer) {
    ByteReader input = new ByteReader(answer.toByteArray());
    List<Object> values = new ArrayList<>();
    while (input.hasRemaining()) {
      values.add(readValue(input));
    }
    return values;
  }

  @Override
  public void close() {
    rows.close();
  }

  private static StreamSchema createStream(int id) {
    return new StreamSchema(
        id, "stream" + id, 1000 * HOUR, FIELDS, List.of(), "event_id", "event_time", List.of());
  }

  private static Object readValue(ByteReader input) {
    int tag = input.readByte();
    return switch (tag) {
      case ValueTag.NULL -> null;
      case ValueTag.FALSE, ValueTag.TRUE -> tag == ValueTag.TRUE;
      case ValueTag.LONG -> input.readSignedVarLong();
      case ValueTag.DOUBLE -> input.readDouble();
      case ValueTag.STRING -> input.readString();
      case ValueTag.LIST -> input.readList(() -> readValue(input));
      case ValueTag.BIG_INTEGER -> new BigInteger(input.readBytes());
      case ValueTag.ERROR -> new FeatureError(input.readString());
      case ValueTag.INCOMPLETE_FEATURES ->
          new IncompleteFeatures(input.readList(input::readVarInt));
      default -> throw new AssertionError("unknown value tag " + tag);
    };
  }
}
