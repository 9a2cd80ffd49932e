package io.freshpipe.server.format;

import io.freshpipe.client.InvalidInputException;
import io.freshpipe.protocol.catalog.StreamTopic;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** The compiled schemas of one registry and format. Thread-safe; no call blocks. */
final class SchemaCache<T> {
  private static final int MAX_ENTRY_COUNT = 1024;
  private static final long RETRY_DELAY_MILLIS = 200;

  /** A registry's replica may lack a new schema for this many attempts. */
  private static final int MISSING_ATTEMPT_COUNT = 5;

  private static final long INVALID_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final RegistryClient registry;
  private final StreamTopic.Format format;
  private final Function<List<RegisteredSchema>, T> compiler;
  // In access order.
  private final LinkedHashMap<Integer, Entry<T>> entries = new LinkedHashMap<>(16, 0.75f, true);

  private static final class Entry<T> {
    CompletableFuture<?> fetch = CompletableFuture.completedFuture(null);
    @Nullable T schema;
    String error = "the schema registry has not yet answered";
    boolean isInvalid;
    long fetchedNanos;
    int missingCount;
  }

  SchemaCache(
      RegistryClient registry,
      StreamTopic.Format format,
      Function<List<RegisteredSchema>, T> compiler) {
    this.registry = registry;
    this.format = format;
    this.compiler = compiler;
  }

  /**
   * Returns a schema.
   *
   * @throws SchemaPendingException until the registry has answered
   * @throws InvalidInputException if the registry lacks it, or it cannot be compiled
   */
  synchronized T getSchema(int id) {
    Entry<T> entry = entries.computeIfAbsent(id, _ -> new Entry<>());
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.pollFirstEntry();
    }
    // The fetching thread owns the entry until it is done.
    if (entry.fetch.isDone()) {
      if (entry.schema != null) {
        return entry.schema;
      }
      if (entry.isInvalid && System.nanoTime() - entry.fetchedNanos < INVALID_LIFETIME_NANOS) {
        throw new InvalidInputException(entry.error);
      }
      entry.fetch =
          CompletableFuture.runAsync(() -> fetchSchema(id, entry), Thread::startVirtualThread);
    }
    throw new SchemaPendingException(
        "a record waits for schema " + id + ": " + entry.error, entry.fetch);
  }

  private void fetchSchema(int id, Entry<T> entry) {
    try {
      List<RegisteredSchema> schemas = registry.fetchSchemas(id);
      String type = schemas.getLast().type();
      if (!type.isEmpty() && !type.equals(format.name())) {
        throw new IllegalArgumentException("its type is " + type);
      }
      entry.schema = compiler.apply(schemas);
      return;
    } catch (IOException e) {
      entry.isInvalid =
          e instanceof RegistryClient.MissingSchemaException
              && ++entry.missingCount >= MISSING_ATTEMPT_COUNT;
      entry.error = String.valueOf(e.getMessage());
    } catch (RuntimeException | StackOverflowError e) {
      // The parsers are recursive, and declare no exception types.
      entry.isInvalid = true;
      entry.error =
          "schema %d is unusable with the format %s: %s"
              .formatted(id, format.name().toLowerCase(Locale.ROOT), e.getMessage());
    }
    entry.fetchedNanos = System.nanoTime();
    if (!entry.isInvalid) {
      Utils.sleep(RETRY_DELAY_MILLIS);
    }
  }
}
