package io.freshpipe.protocol.catalog;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two catalogs.
 *
 * @param streams the added and changed ones, as are {@code views} and {@code groups}
 * @param droppedVersions the added ones
 * @param mergedVersionIndexes the indexes of the dropped versions that only the old catalog has
 * @param regrouping that of the new catalog
 * @param erasures with only the added entries; null if nothing has changed
 * @param evaluationRules null if they have not changed
 * @param laterChanges null if they have not changed
 */
public record CatalogDelta(
    List<StreamSchema> streams,
    List<Integer> removedStreamIds,
    List<ViewEntry> views,
    List<Integer> removedViewIds,
    List<FeatureGroup> groups,
    List<Catalog.DroppedVersion> droppedVersions,
    List<Integer> mergedVersionIndexes,
    int nextViewId,
    int nextStreamId,
    @Nullable Regrouping regrouping,
    @Nullable Erasures erasures,
    @Nullable EvaluationRules evaluationRules,
    @Nullable Map<String, PostBackupChanges> laterChanges) {

  public static CatalogDelta between(Catalog base, Catalog target) {
    Set<Catalog.DroppedVersion> keptVersions = new HashSet<>(target.droppedVersions());
    return new CatalogDelta(
        KeyedLists.findChanged(base.streams(), target.streams(), StreamSchema::id),
        KeyedLists.findRemovedKeys(base.streams(), target.streams(), StreamSchema::id),
        KeyedLists.findChanged(base.views(), target.views(), CatalogDelta::getViewId),
        KeyedLists.findRemovedKeys(base.views(), target.views(), CatalogDelta::getViewId),
        KeyedLists.findChanged(base.groups(), target.groups(), CatalogDelta::getGroupId),
        KeyedLists.findChanged(
            base.droppedVersions(), target.droppedVersions(), Function.identity()),
        IntStream.range(0, base.droppedVersions().size())
            .filter(index -> !keptVersions.contains(base.droppedVersions().get(index)))
            .boxed()
            .toList(),
        target.nextViewId(),
        target.nextStreamId(),
        target.regrouping(),
        base.getErasures().equals(target.getErasures())
            ? null
            : target.getErasures().createDelta(base.getErasures()),
        base.getEvaluationRules().equals(target.getEvaluationRules())
            ? null
            : target.getEvaluationRules(),
        base.getPostBackupChanges().equals(target.getPostBackupChanges())
            ? null
            : target.getPostBackupChanges());
  }

  public CatalogDelta withStreams(List<StreamSchema> newStreams) {
    return new CatalogDelta(
        newStreams,
        removedStreamIds,
        views,
        removedViewIds,
        groups,
        droppedVersions,
        mergedVersionIndexes,
        nextViewId,
        nextStreamId,
        regrouping,
        erasures,
        evaluationRules,
        laterChanges);
  }

  public Catalog applyTo(Catalog base) {
    return new Catalog(
        KeyedLists.merge(base.streams(), streams, removedStreamIds, StreamSchema::id),
        KeyedLists.merge(base.views(), views, removedViewIds, CatalogDelta::getViewId),
        nextViewId,
        nextStreamId,
        KeyedLists.merge(base.groups(), groups, List.of(), CatalogDelta::getGroupId),
        // Ranges replace the oldest reservations, so they come first.
        KeyedLists.merge(
                base.droppedVersions(),
                droppedVersions,
                mergedVersionIndexes.stream().map(base.droppedVersions()::get).toList(),
                Function.identity())
            .stream()
            .sorted(Comparator.comparing(dropped -> dropped.firstVersion() == null))
            .toList(),
        regrouping,
        erasures == null ? base.erasures() : base.getErasures().applyDelta(erasures),
        evaluationRules == null ? base.evaluationRules() : evaluationRules,
        laterChanges == null ? base.laterChanges() : laterChanges);
  }

  private static int getViewId(ViewEntry view) {
    return view.definition().id();
  }

  private static int getGroupId(FeatureGroup group) {
    return group.definition().id();
  }
}
