package io.freshpipe.server.format;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InvalidInputException;
import io.freshpipe.client.ParsedProperties;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamTopic.Format;
import io.freshpipe.server.config.KafkaClusterConfig;
import io.freshpipe.server.json.EventParser;
import io.freshpipe.server.json.ParsedEvent;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the values of Kafka records, for topics and the Kafka port. Thread-safe; no call blocks.
 */
public final class ValueDecoder {
  /** A zero byte and a schema id. */
  private static final int PREFIX_BYTES = 1 + Integer.BYTES;

  private final Map<String, Registry> registriesByCluster;
  // The subject that the registry's serializers use by default.
  private final Function<StreamSchema, String> getSubject;
  private final Map<String, InputMapping> mappingsByStream = new ConcurrentHashMap<>();

  private record Registry(
      SchemaCache<Boolean> json, SchemaCache<Schema> avro, SchemaCache<ProtobufParser> protobuf) {}

  /** Creates a decoder for the Kafka port, whose topics have the names of the streams. */
  public ValueDecoder(Map<String, KafkaClusterConfig> clusters) {
    this(new HashMap<>(), stream -> stream.name() + "-value");
    clusters.forEach(
        (name, cluster) -> {
          if (cluster.registryUrl() != null) {
            RegistryClient client =
                new RegistryClient(cluster.registryUrl(), cluster.resolveRegistryProperties());
            registriesByCluster.put(
                name,
                new Registry(
                    new SchemaCache<>(client, Format.JSON, ValueDecoder::checkJsonSchema),
                    new SchemaCache<>(client, Format.AVRO, ValueDecoder::parseAvroSchema),
                    new SchemaCache<>(
                        client,
                        Format.PROTOBUF,
                        schemas -> new ProtobufParser(ProtobufSchemas.buildFile(schemas)))));
          }
        });
  }

  private ValueDecoder(
      Map<String, Registry> registriesByCluster, Function<StreamSchema, String> getSubject) {
    this.registriesByCluster = registriesByCluster;
    this.getSubject = getSubject;
  }

  /** Returns a decoder for the topics that streams read, which shares this one's schemas. */
  public ValueDecoder createTopicDecoder() {
    return new ValueDecoder(registriesByCluster, stream -> stream.getTopic().name() + "-value");
  }

  /** Like {@link #createTopicDecoder}, for the records' keys. */
  ValueDecoder createKeyDecoder() {
    return new ValueDecoder(registriesByCluster, stream -> stream.getTopic().name() + "-key");
  }

  /**
   * Parses {@code value} as JSON or, after a schema id, in the format of {@code stream}, and passes
   * its properties to {@code encoder}. An invalid value gives an event with an error.
   *
   * @param heapCounter receives the changes in the parser's heap, and may throw to end the parsing
   * @throws SchemaPendingException if the call must be repeated
   */
  public EncodedEvent decodeValue(
      StreamSchema stream,
      ByteBuffer value,
      LongConsumer heapCounter,
      Function<Map<String, @Nullable Object>, EncodedEvent> encoder) {
    boolean hasPrefix = hasPrefix(value);
    ByteBuffer payload = hasPrefix ? value.slice().position(PREFIX_BYTES) : value;
    if (stream.getTopic().format() == Format.JSON || !hasPrefix) {
      return EventParser.convertValue(
          payload,
          heapCounter,
          parsed ->
              switch (parsed) {
                case ParsedEvent.Valid valid -> encoder.apply(valid.properties());
                case ParsedEvent.Invalid invalid ->
                    EncodedEvent.createInvalid(invalid.error() + explainInvalidJson(stream, value));
              });
    }
    AtomicLong countedBytes = new AtomicLong();
    try {
      PayloadParser parser = getParser(stream, value.getInt(value.position() + 1));
      Map<String, @Nullable Object> properties =
          parser.parsePayload(payload, heapCounter.andThen(countedBytes::addAndGet));
      return encoder.apply(
          new ParsedProperties(
              properties, () -> parser.parsePayload(payload, _ -> {}), payload.remaining()));
    } catch (InvalidInputException e) {
      return EncodedEvent.createInvalid(String.valueOf(e.getMessage()));
    } finally {
      heapCounter.accept(-countedBytes.get());
    }
  }

  /**
   * Returns the Avro string or integer after a schema id, or null if the schema is of another kind.
   */
  @Nullable Object decodeAvroPrimitive(StreamSchema stream, ByteBuffer value) {
    Registry registry = registriesByCluster.get(stream.getTopic().cluster());
    if (registry == null || stream.getTopic().format() != Format.AVRO) {
      return null;
    }
    Schema.Type type =
        registry
            .avro()
            .getSchema(getSubject.apply(stream), value.getInt(value.position() + 1))
            .getType();
    int start = value.arrayOffset() + value.position() + PREFIX_BYTES;
    int length = value.remaining() - PREFIX_BYTES;
    // Avro's integers, and its strings' lengths, are zigzag varints.
    ByteReader reader = new ByteReader(value.array(), start, length);
    try {
      Object primitive =
          switch (type) {
            case INT, LONG -> reader.readSignedVarLong();
            case STRING -> {
              int byteCount = Math.clamp(reader.readSignedVarLong(), -1, length);
              yield new String(
                  value.array(), reader.skipBytes(byteCount), byteCount, StandardCharsets.UTF_8);
            }
            default -> null;
          };
      if (primitive != null && reader.hasRemaining()) {
        throw new MalformedDataException("bytes follow the value");
      }
      return primitive;
    } catch (MalformedDataException _) {
      throw new InvalidInputException("the record's key is no Avro " + type.getName());
    }
  }

  /** Starts to fetch the schema of {@code value}, if {@link #decodeValue} would wait for it. */
  public void prefetchSchema(StreamSchema stream, ByteBuffer value) {
    try {
      if (hasPrefix(value) && stream.getTopic().format() == Format.JSON) {
        // Valid JSON needs no schema.
        if (value.remaining() > PREFIX_BYTES && value.get(value.position() + PREFIX_BYTES) != '{') {
          checkJsonFormat(stream, value);
        }
      } else if (hasPrefix(value)) {
        getParser(stream, value.getInt(value.position() + 1));
      }
    } catch (SchemaPendingException | InvalidInputException _) {
      // The decoding reports it.
    }
  }

  static boolean hasPrefix(ByteBuffer value) {
    return value.remaining() >= PREFIX_BYTES && value.get(value.position()) == 0;
  }

  /** Returns the end of the reason for a value that is no JSON event. */
  private String explainInvalidJson(StreamSchema stream, ByteBuffer value) {
    if (!hasPrefix(value)) {
      return stream.getTopic().format() == Format.JSON
          ? ""
          : "; nor does the value start with a zero byte and a schema id, as the format %s requires"
              .formatted(stream.getTopic().format().name().toLowerCase(Locale.ROOT));
    }
    try {
      checkJsonFormat(stream, value);
    } catch (InvalidInputException e) {
      return "; " + e.getMessage();
    }
    return "; the value has a schema id, so check the format of the stream's topic";
  }

  /** A binary value with a schema of another type waits until the stream's format is corrected. */
  private void checkJsonFormat(StreamSchema stream, ByteBuffer value) {
    Registry registry = registriesByCluster.get(stream.getTopic().cluster());
    if (registry != null && value.remaining() > PREFIX_BYTES) {
      registry.json().getSchema(getSubject.apply(stream), value.getInt(value.position() + 1));
    }
  }

  private static boolean checkJsonSchema(List<RegisteredSchema> schemas) {
    // Confluent's registry omits the type of an Avro schema, and names the others.
    if (schemas.getLast().type().isEmpty()) {
      throw new IllegalArgumentException("its type is not JSON");
    }
    return true;
  }

  private PayloadParser getParser(StreamSchema stream, int schemaId) {
    Registry registry = registriesByCluster.get(stream.getTopic().cluster());
    if (registry == null) {
      throw new SchemaPendingException(
          "node.yaml has no kafka_clusters." + stream.getTopic().cluster() + ".schema_registry_url",
          new CompletableFuture<Boolean>().completeOnTimeout(true, 1, TimeUnit.SECONDS));
    }
    return stream.getTopic().format() == Format.AVRO
        ? new AvroParser(
            registry.avro().getSchema(getSubject.apply(stream), schemaId),
            name -> getMapping(stream).findMatchedName(name),
            stream.eventTimeField())
        : registry
            .protobuf()
            .getSchema(getSubject.apply(stream), schemaId)
            .withValuePaths(getMapping(stream).getProperties());
  }

  @SuppressWarnings("ReferenceEquality") // Comparing all fields would cost more than decoding.
  private InputMapping getMapping(StreamSchema stream) {
    return Objects.requireNonNull(
        mappingsByStream.compute(
            stream.name(),
            (_, mapping) ->
                mapping != null && mapping.getSchema() == stream
                    ? mapping
                    : new InputMapping(stream)));
  }

  private static Schema parseAvroSchema(List<RegisteredSchema> schemas) {
    // Only the writer's layout matters, and registries have accepted invalid names and defaults.
    Schema.Parser parser =
        new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    return schemas.stream().map(schema -> parser.parse(schema.text())).toList().getLast();
  }
}
