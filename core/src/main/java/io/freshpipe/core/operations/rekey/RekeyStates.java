package io.freshpipe.core.operations.rekey;

import io.freshpipe.core.consensus.transport.ClusterClock;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamSchema.KeyBinding;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Reads and changes the states of rekeys in a catalog, for the controller and for a restore. */
public final class RekeyStates {
  private RekeyStates() {}

  /**
   * Starts each rekey again whose last copies may be missing from logs that are complete only until
   * {@code completeTime}.
   */
  public static ClusterMetadata reopenRekeys(ClusterMetadata metadata, long completeTime) {
    Catalog catalog =
        mapKeys(
            metadata.catalog(),
            (_, key) ->
                key.rekeyedTime() > completeTime - ClusterClock.CLOCK_ERROR_MILLIS
                        || key.isInHandover()
                    ? key.withRekeyState(0, null)
                    : key);
    if (catalog.equals(metadata.catalog())) {
      return metadata;
    }
    List<ViewEntry> views =
        catalog.views().stream()
            .map(
                view ->
                    view.state() == ViewState.READY && findIncompleteKey(catalog, view) != null
                        ? view.withState(ViewState.REPLAYING, null)
                        : view)
            .toList();
    return MetadataDelta.createCatalogDelta(metadata, catalog.withViews(views), Map.of())
        .applyTo(metadata);
  }

  public static @Nullable KeyBinding findIncompleteKey(Catalog catalog, ViewEntry view) {
    return catalog.listKeys(view.definition()).stream()
        .filter(KeyBinding::isRekeying)
        .findFirst()
        .orElse(null);
  }

  public static Catalog mapKeys(
      Catalog catalog, BiFunction<StreamSchema, KeyBinding, KeyBinding> mapper) {
    return catalog.withStreams(
        catalog.streams().stream()
            .map(
                stream ->
                    stream.withKeys(
                        stream.keys().stream().map(key -> mapper.apply(stream, key)).toList()))
            .toList());
  }
}
