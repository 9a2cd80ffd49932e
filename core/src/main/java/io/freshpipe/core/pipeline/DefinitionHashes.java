package io.freshpipe.core.pipeline;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Derived;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import java.util.Objects;

/** Hashes what a pipeline file says about a view version. The catalog stores these hashes. */
public final class DefinitionHashes {
  private DefinitionHashes() {}

  /** Returns a hash that does not depend on the order of the features. */
  public static long computeHash(ViewDefinition view) {
    return startHash(view.entity()).getAsLong()
        + view.features().stream().mapToLong(DefinitionHashes::hashFeature).sum()
        + view.derived().stream().mapToLong(DefinitionHashes::hashDerived).sum();
  }

  private static long hashFeature(Feature feature) {
    return startHash(feature.name())
        .putInt(feature.streamId())
        .putString(feature.function().name())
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
