package io.freshpipe.protocol.catalog;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.StreamSchema.Field;
import io.freshpipe.protocol.catalog.StreamSchema.KeyBinding;
import io.freshpipe.protocol.catalog.ViewDefinition.Derived;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog as clients receive it, and in format 1 as release 0.1.0 stored it. It omits what only
 * nodes need, such as groups and options.
 */
@SuppressWarnings("EnumOrdinal") // ByteReader.readEnum reads ordinals.
public final class CatalogCodec {
  private static final int FORMAT_VERSION = 2;
  private static final int STORED_FORMAT_VERSION = 1;
  private static final int REJECTS_UNKNOWN_FIELDS_FLAG = 1;
  private static final int KEY_TIMES_FLAG = 2;

  private static final int KEEPS_EMPTY_VALUES_FLAG = 4;

  // Stands for the end time of a rekey in its handover, so that release 0.4.0 writes the key too.
  private static final long HANDOVER_TIME = 1;
  private static final RekeyProgress HANDOVER =
      new RekeyProgress(0, List.of(), RekeyProgress.Phase.REQUIRING, 0);

  private static final StreamSchema DROPPED_STREAM =
      new StreamSchema(0, "", 0, List.of(), List.of(), "", "", List.of());

  private CatalogCodec() {}

  public static void write(Catalog catalog, ByteWriter output) {
    output.writeByte(FORMAT_VERSION);
    // A stream's index is its id - 1, so a dropped one leaves a placeholder.
    output.writeList(
        IntStream.range(1, catalog.nextStreamId()).boxed().toList(),
        id ->
            writeStream(
                Objects.requireNonNullElse(catalog.findStream(id), DROPPED_STREAM), output));
    output.writeList(catalog.views(), view -> writeView(view, output));
    output.writeVarLong(catalog.nextViewId());
  }

  /** Reads a catalog, or throws {@link MalformedDataException}. */
  public static Catalog read(ByteReader input) {
    int formatVersion = input.readByte();
    boolean isCurrent = formatVersion == FORMAT_VERSION;
    if (!isCurrent && formatVersion != STORED_FORMAT_VERSION) {
      throw new MalformedDataException(
          "catalog format version is " + formatVersion + "; expected " + FORMAT_VERSION);
    }
    return new Catalog(
        input.readList(() -> readStream(input, isCurrent)).stream()
            .filter(stream -> !stream.equals(DROPPED_STREAM))
            .toList(),
        input.readList(() -> readView(input, isCurrent)),
        input.readVarInt());
  }

  public static void writeDelta(CatalogDelta delta, ByteWriter output) {
    output.writeList(delta.streams(), stream -> writeStream(stream, output));
    output.writeList(delta.removedStreamIds(), id -> output.writeVarLong(id));
    output.writeList(delta.views(), view -> writeView(view, output));
    output.writeList(delta.removedViewIds(), id -> output.writeVarLong(id));
    output.writeVarLong(delta.nextViewId());
    output.writeVarLong(delta.nextStreamId());
  }

  public static CatalogDelta readDelta(ByteReader input) {
    return new CatalogDelta(
        input.readList(() -> readStream(input, true)),
        input.readList(input::readVarInt),
        input.readList(() -> readView(input, true)),
        input.readList(input::readVarInt),
        List.of(),
        List.of(),
        List.of(),
        input.readVarInt(),
        input.readVarInt(),
        null,
        null,
        null,
        null);
  }

  private static void writeStream(StreamSchema stream, ByteWriter output) {
    output.writeVarLong(stream.id());
    output.writeString(stream.name());
    output.writeVarLong(stream.retentionMillis());
    writeFields(stream.fields(), output);
    output.writeList(
        stream.keys(),
        key -> {
          output.writeVarLong(key.entityId());
          output.writeString(key.entity());
          output.writeVarLong(key.fieldIndex());
        });
    output.writeString(stream.eventIdField());
    output.writeString(stream.eventTimeField());
    output.writeList(stream.sources(), output::writeString);
    boolean hasAddedKey = stream.hasAddedKey();
    output.writeByte(
        (stream.rejectsUnknownFields() ? REJECTS_UNKNOWN_FIELDS_FLAG : 0)
            | (hasAddedKey ? KEY_TIMES_FLAG : 0)
            | (stream.keys().stream().anyMatch(KeyBinding::keepsEmptyValue)
                ? KEEPS_EMPTY_VALUES_FLAG
                : 0));
    if (hasAddedKey) {
      for (KeyBinding key : stream.keys()) {
        output.writeVarLong(key.addedTime());
        output.writeVarLong(key.isInHandover() ? HANDOVER_TIME : key.rekeyedTime());
      }
    }
    RetentionGrowth growth = stream.retentionGrowth();
    output.writeBoolean(growth != null);
    if (growth != null) {
      output.writeSignedVarLong(growth.startTime());
      output.writeList(growth.formerMillis(), output::writeVarLong);
    }
  }

  private static StreamSchema readStream(ByteReader input, boolean isCurrent) {
    StreamSchema stream =
        new StreamSchema(
            input.readVarInt(),
            input.readString(),
            input.readVarLong(),
            readFields(input),
            input.readList(
                () -> new KeyBinding(input.readVarInt(), input.readString(), input.readVarInt())),
            input.readString(),
            input.readString(),
            input.readList(input::readString));
    int flags = isCurrent ? input.readByte() : 0;
    stream = stream.withRejectsUnknownFields((flags & REJECTS_UNKNOWN_FIELDS_FLAG) != 0);
    if ((flags & KEY_TIMES_FLAG) != 0) {
      stream =
          stream.withKeys(stream.keys().stream().map(key -> readKeyTimes(key, input)).toList());
    }
    if ((flags & KEEPS_EMPTY_VALUES_FLAG) != 0) {
      stream = stream.withKeys(stream.keys().stream().map(KeyBinding::withKeptEmptyValue).toList());
    }
    return isCurrent && input.readBoolean()
        ? stream.withRetention(
            stream.retentionMillis(),
            new RetentionGrowth(input.readSignedVarLong(), input.readList(input::readVarLong)))
        : stream;
  }

  private static KeyBinding readKeyTimes(KeyBinding key, ByteReader input) {
    long addedTime = input.readVarLong();
    long rekeyedTime = input.readVarLong();
    boolean isInHandover = rekeyedTime == HANDOVER_TIME;
    return new KeyBinding(
        key.entityId(),
        key.entity(),
        key.fieldIndex(),
        addedTime,
        isInHandover ? 0 : rekeyedTime,
        isInHandover ? HANDOVER : null);
  }

  private static void writeFields(List<Field> fields, ByteWriter output) {
    output.writeList(
        fields,
        field -> {
          output.writeString(field.name());
          output.writeCode(field.type());
        });
  }

  private static List<Field> readFields(ByteReader input) {
    return input.readList(() -> new Field(input.readString(), input.readCode(FieldType.values())));
  }

  public static byte[] encodeDefinition(ViewDefinition definition) {
    ByteWriter output = new ByteWriter();
    writeView(new ViewEntry(definition, ViewState.READY, false, 0, null), output);
    return output.toByteArray();
  }

  public static ViewDefinition decodeDefinition(byte[] bytes) {
    return readView(new ByteReader(bytes), true).definition();
  }

  private static void writeView(ViewEntry view, ByteWriter output) {
    ViewDefinition definition = view.definition();
    output.writeVarLong(definition.id());
    output.writeString(definition.name());
    output.writeVarLong(definition.version());
    output.writeVarLong(definition.entityId());
    output.writeString(definition.entity());
    output.writeList(definition.features(), feature -> writeFeature(feature, output));
    output.writeList(
        definition.derived(),
        derived -> {
          output.writeString(derived.name());
          output.writeString(derived.expression());
        });
    output.writeList(
        definition.groupBy(),
        part -> {
          output.writeString(part.expression());
          output.writeCode(part.type());
        });
    writeFields(definition.request(), output);
    output.writeCode(view.state());
    output.writeBoolean(view.active());
    output.writeVarLong(view.maxReplayRate());
    writeOptionalString(view.failure(), output);
  }

  private static ViewEntry readView(ByteReader input, boolean isCurrent) {
    ViewDefinition definition =
        new ViewDefinition(
            input.readVarInt(),
            input.readString(),
            input.readVarInt(),
            input.readVarInt(),
            input.readString(),
            input.readList(() -> readFeature(input)),
            input.readList(() -> new Derived(input.readString(), input.readString())),
            isCurrent
                ? input.readList(
                    () ->
                        new ViewDefinition.GroupPart(
                            input.readString(), input.readCode(FieldType.values())))
                : List.of(),
            isCurrent ? readFields(input) : List.of());
    return new ViewEntry(
        definition,
        input.readCode(ViewState.values()),
        input.readBoolean(),
        input.readVarLong(),
        readOptionalString(input));
  }

  private static void writeFeature(Feature feature, ByteWriter output) {
    output.writeString(feature.name());
    output.writeVarLong(feature.streamId());
    output.writeByte(feature.function().ordinal());
    writeOptionalString(feature.value(), output);
    writeOptionalString(feature.where(), output);
    output.writeVarLong(feature.windowMillis());
    output.writeVarLong(feature.resolutionMillis());
    output.writeVarLong(feature.limit());
  }

  private static Feature readFeature(ByteReader input) {
    return new Feature(
        input.readString(),
        input.readVarInt(),
        input.readEnum(FeatureFunction.values()),
        readOptionalString(input),
        readOptionalString(input),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarInt());
  }

  private static void writeOptionalString(@Nullable String value, ByteWriter output) {
    output.writeBoolean(value != null);
    if (value != null) {
      output.writeString(value);
    }
  }

  private static @Nullable String readOptionalString(ByteReader input) {
    return input.readBoolean() ? input.readString() : null;
  }
}
