package io.freshpipe.core.compute.pipeline;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Derived;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/** Hashes what a pipeline file says about a view version. The catalog stores these hashes. */
public final class DefinitionHashes {
  private DefinitionHashes() {}

  /** Returns a hash that does not depend on the order of the features. */
  public static long computeHash(ViewDefinition view) {
    return computeHash(view, HashStream64::putInt);
  }

  /**
   * Returns a hash that identifies each stream by its name, its field types and the roles of its
   * fields instead of its id, so that it is the same after the stream is dropped and defined again.
   */
  public static long computeSchemaHash(ViewDefinition view, Catalog catalog) {
    return computeHash(
        view,
        (hash, streamId) -> {
          StreamSchema stream = Objects.requireNonNull(catalog.findStream(streamId));
          stream.keys().stream()
              .filter(key -> key.entity().equals(view.entity()))
              .forEach(key -> hash.putString(stream.fields().get(key.fieldIndex()).name()));
          hash.putString(stream.name())
              .putString(stream.eventIdField())
              .putString(stream.eventTimeField())
              .putLong(
                  stream.fields().stream()
                      .mapToLong(
                          field ->
                              startHash(field.name()).putString(field.type().name()).getAsLong())
                      .sum());
        });
  }

  private static long computeHash(ViewDefinition view, ObjIntConsumer<HashStream64> streamHasher) {
    return startHash(view.entity()).getAsLong()
        + view.features().stream().mapToLong(feature -> hashFeature(feature, streamHasher)).sum()
        + view.derived().stream().mapToLong(DefinitionHashes::hashDerived).sum()
        + view.request().stream()
            .mapToLong(
                field ->
                    startHash("request")
                        .putString(field.name())
                        .putInt(field.type().getCode())
                        .getAsLong())
            .sum()
        + IntStream.range(0, view.groupBy().size())
            .mapToLong(
                index ->
                    startHash("group_by")
                        .putString(view.groupBy().get(index).expression())
                        .putInt(index)
                        .getAsLong())
            .sum();
  }

  private static long hashFeature(Feature feature, ObjIntConsumer<HashStream64> streamHasher) {
    HashStream64 hash = startHash(feature.name());
    streamHasher.accept(hash, feature.streamId());
    // Stored hashes of the other functions have neither parameter.
    if (feature.quantile() != 0 || feature.halfLifeMillis() != 0) {
      hash.putDouble(feature.quantile()).putLong(feature.halfLifeMillis());
    }
    return hash.putString(feature.function().name())
        .putString(Objects.requireNonNullElse(feature.value(), ""))
        .putString(Objects.requireNonNullElse(feature.where(), ""))
        .putLong(feature.windowMillis())
        .putLong(feature.resolutionMillis())
        .putInt(feature.limit())
        .putBoolean(feature.keepsNulls())
        .getAsLong();
  }

  private static long hashDerived(Derived derived) {
    return startHash(derived.name()).putString(derived.expression()).getAsLong();
  }

  private static HashStream64 startHash(String name) {
    return Hashing.komihash5_0().hashStream().putString(name);
  }
}
