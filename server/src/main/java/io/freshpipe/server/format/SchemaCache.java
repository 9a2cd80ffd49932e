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

/**
 * The compiled schemas of one registry and format. Thread-safe; no call blocks.
 *
 * <p>Only an id that the registry cannot have assigned makes a record invalid. After any other
 * failure, the record waits.
 */
final class SchemaCache<T> {
  private static final int MAX_ENTRY_COUNT = 1024;
  private static final long RETRY_DELAY_MILLIS = 200;
  static final long FAILURE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final Failure UNANSWERED =
      new Failure(Cause.NO_ANSWER, "the schema registry has not yet answered");

  private final RegistryClient registry;
  private final StreamTopic.Format format;
  private final Function<List<RegisteredSchema>, T> compiler;
  // In access order.
  private final LinkedHashMap<Key, Entry<T>> entries = new LinkedHashMap<>(16, 0.75f, true);

  private record Key(String subject, int id) {}

  private enum Cause {
    NO_ANSWER,
    UNUSABLE_SCHEMA,
    INVALID_ID
  }

  private record Failure(Cause cause, String message, long timeNanos) {
    Failure(Cause cause, @Nullable String message) {
      this(cause, String.valueOf(message), System.nanoTime());
    }
  }

  private static final class Entry<T> {
    CompletableFuture<?> fetch = CompletableFuture.completedFuture(null);
    volatile @Nullable T schema;
    volatile Failure failure = UNANSWERED;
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
   * Returns the schema that has {@code id} in the context of {@code subject}.
   *
   * @throws SchemaPendingException until the registry has returned a usable one
   * @throws InvalidInputException if {@code id} is not from the registry's sequence
   */
  synchronized T getSchema(String subject, int id) {
    if (id < 0) {
      throw new InvalidInputException("the schema id " + id + " is negative");
    }
    Entry<T> entry = entries.computeIfAbsent(new Key(subject, id), _ -> new Entry<>());
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.pollFirstEntry();
    }
    T schema = entry.schema;
    if (schema != null) {
      return schema;
    }
    Failure failure = entry.failure;
    // The registry may have assigned the id since, and an accepted id makes its records invalid.
    if (failure.cause() != Cause.NO_ANSWER
        && System.nanoTime() - failure.timeNanos() >= FAILURE_LIFETIME_NANOS) {
      failure = UNANSWERED;
    }
    if (failure.cause() == Cause.INVALID_ID) {
      throw new InvalidInputException(failure.message());
    }
    if (entry.fetch.isDone()) {
      entry.fetch =
          CompletableFuture.runAsync(
              () -> fetchSchema(subject, id, entry), Thread::startVirtualThread);
    }
    // Under JSON, only an invalid value needs its schema, so no answer makes that value readable.
    boolean isUnusable =
        failure.cause() == Cause.UNUSABLE_SCHEMA || format == StreamTopic.Format.JSON;
    throw new SchemaPendingException(failure.message(), entry.fetch, isUnusable ? id : null);
  }

  private void fetchSchema(String subject, int id, Entry<T> entry) {
    try {
      List<RegisteredSchema> schemas = registry.fetchSchemas(subject, id);
      String type = schemas.getLast().type();
      if (!type.isEmpty() && !type.equals(format.name())) {
        throw new IllegalArgumentException("its type is " + type);
      }
      entry.schema = compiler.apply(schemas);
      return;
    } catch (RegistryClient.InvalidIdException e) {
      entry.failure = new Failure(Cause.INVALID_ID, e.getMessage());
      return;
    } catch (RegistryClient.MissingSchemaException e) {
      entry.failure = new Failure(Cause.UNUSABLE_SCHEMA, e.getMessage());
    } catch (IOException e) {
      entry.failure = new Failure(Cause.NO_ANSWER, e.getMessage());
    } catch (RuntimeException | StackOverflowError e) {
      // The parsers are recursive, and declare no exception types.
      entry.failure =
          new Failure(
              Cause.UNUSABLE_SCHEMA,
              "schema %d is unusable with the format %s: %s"
                  .formatted(id, format.name().toLowerCase(Locale.ROOT), e.getMessage()));
    }
    Utils.sleep(RETRY_DELAY_MILLIS);
  }
}
