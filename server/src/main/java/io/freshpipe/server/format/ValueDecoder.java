package io.freshpipe.server.format;

import com.google.protobuf.Descriptors.FileDescriptor;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InvalidInputException;
import io.freshpipe.client.ParsedProperties;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamTopic.Format;
import io.freshpipe.server.config.KafkaClusterConfig;
import io.freshpipe.server.http.EventParser;
import io.freshpipe.server.http.ParsedEvent;
import java.nio.ByteBuffer;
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

  private final Map<String, Registry> registriesByCluster = new HashMap<>();
  private final Map<String, InputMapping> mappingsByStream = new ConcurrentHashMap<>();

  private record Registry(SchemaCache<Schema> avro, SchemaCache<FileDescriptor> protobuf) {}

  public ValueDecoder(Map<String, KafkaClusterConfig> clusters) {
    clusters.forEach(
        (name, cluster) -> {
          if (cluster.registryUrl() != null) {
            RegistryClient client =
                new RegistryClient(cluster.registryUrl(), cluster.registryProperties());
            registriesByCluster.put(
                name,
                new Registry(
                    new SchemaCache<>(client, Format.AVRO, ValueDecoder::parseAvroSchema),
                    new SchemaCache<>(client, Format.PROTOBUF, ProtobufSchemas::buildFile)));
          }
        });
  }

  /**
   * Parses {@code value} in the format of {@code stream}, and passes its properties to {@code
   * encoder}. An invalid value gives an event with an error.
   *
   * @param heapCounter receives the changes in the parser's heap, and may throw to end the parsing
   * @throws SchemaPendingException if the call must be repeated
   */
  public EncodedEvent decodeValue(
      StreamSchema stream,
      ByteBuffer value,
      LongConsumer heapCounter,
      Function<Map<String, @Nullable Object>, EncodedEvent> encoder) {
    boolean hasPrefix = value.remaining() >= PREFIX_BYTES && value.get(value.position()) == 0;
    ByteBuffer payload = hasPrefix ? value.slice().position(PREFIX_BYTES) : value;
    if (stream.getTopic().format() == Format.JSON) {
      return EventParser.convertValue(
          payload,
          heapCounter,
          parsed ->
              switch (parsed) {
                case ParsedEvent.Valid valid -> encoder.apply(valid.properties());
                case ParsedEvent.Invalid invalid ->
                    EncodedEvent.createInvalid(
                        invalid.error()
                            + (hasPrefix
                                ? "; the value has a schema id, so check the format of the stream's topic"
                                : ""));
              });
    }
    if (!hasPrefix) {
      return EncodedEvent.createInvalid(
          "the value does not start with a zero byte and a schema id, as the format %s requires"
              .formatted(stream.getTopic().format().name().toLowerCase(Locale.ROOT)));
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

  private PayloadParser getParser(StreamSchema stream, int schemaId) {
    Registry registry = registriesByCluster.get(stream.getTopic().cluster());
    if (registry == null) {
      throw new SchemaPendingException(
          "node.yaml has no kafka_clusters." + stream.getTopic().cluster() + ".schema_registry_url",
          new CompletableFuture<Boolean>().completeOnTimeout(true, 1, TimeUnit.SECONDS));
    }
    return stream.getTopic().format() == Format.AVRO
        ? new AvroParser(
            registry.avro().getSchema(schemaId), name -> getMapping(stream).isKnownName(name))
        : new ProtobufParser(registry.protobuf().getSchema(schemaId));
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
