package io.freshpipe.protocol.catalog;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The streams and view versions of a cluster. Ids start at 1, and are never reused.
 *
 * @param streams by ascending id. An id below {@code nextStreamId} is missing if it was dropped.
 * @param groups the groups that {@code views} refer to, and that of {@code regrouping}. The
 *     constructor removes any other, and derives each group's state from {@code views}.
 * @param regrouping the constructor removes one that has finished, or that {@code views} have made
 *     useless
 * @param erasures null if there never was one, and in a client's catalog
 * @param evaluationRules null until a view needs them, and in a client's catalog
 * @param laterChanges by stream name; null if a restore left none, and in a client's catalog. Its
 *     name is part of the stored format.
 */
public record Catalog(
    List<StreamSchema> streams,
    List<ViewEntry> views,
    int nextViewId,
    int nextStreamId,
    List<FeatureGroup> groups,
    List<DroppedVersion> droppedVersions,
    @Nullable Regrouping regrouping,
    @Nullable Erasures erasures,
    @Nullable EvaluationRules evaluationRules,
    @Nullable Map<String, PostBackupChanges> laterChanges) {
  public static final Catalog EMPTY = new Catalog(List.of(), List.of(), 1);

  /** The version number that selects a view's active version. */
  public static final int ACTIVE_VERSION = 0;

  /**
   * Reserves the number of a dropped version for the definition with {@code definitionHash}.
   *
   * @param firstVersion if present, the numbers from it through {@code version} are reserved, with
   *     a {@code definitionHash} of 0
   * @param definition if present, it is kept for {@code explain}. It needs feature level 5
   */
  public record DroppedVersion(
      String name,
      int version,
      long definitionHash,
      @Nullable Integer firstVersion,
      @Nullable ViewDefinition definition) {
    public DroppedVersion(String name, int version, long definitionHash) {
      this(name, version, definitionHash, null, null);
    }

    public int getMinVersion() {
      return firstVersion == null ? version : firstVersion;
    }
  }

  public Catalog {
    laterChanges = laterChanges == null || laterChanges.isEmpty() ? null : Map.copyOf(laterChanges);
    nextStreamId =
        Math.max(nextStreamId, streams.isEmpty() ? 1 : streams.get(streams.size() - 1).id() + 1);
    regrouping = regrouping != null && regrouping.isApplicable(views) ? regrouping : null;
    groups =
        Stream.concat(
                FeatureGroup.deriveGroups(views, groups).stream(),
                Stream.ofNullable(regrouping).map(each -> each.deriveGroup(views)))
            .sorted(Comparator.comparingInt(group -> group.definition().id()))
            .toList();
  }

  /** Creates a catalog in which nothing is shared, and from which nothing was dropped. */
  public Catalog(List<StreamSchema> streams, List<ViewEntry> views, int nextViewId) {
    this(streams, views, nextViewId, 1, List.of(), List.of(), null, null, null, null);
  }

  public Catalog withStreams(List<StreamSchema> newStreams) {
    return new Catalog(
        List.copyOf(newStreams),
        views,
        nextViewId,
        nextStreamId,
        groups,
        droppedVersions,
        regrouping,
        erasures,
        evaluationRules,
        laterChanges);
  }

  public Catalog withDroppedVersions(List<DroppedVersion> newVersions) {
    return new Catalog(
        streams,
        views,
        nextViewId,
        nextStreamId,
        groups,
        newVersions,
        regrouping,
        erasures,
        evaluationRules,
        laterChanges);
  }

  public Catalog withViews(List<ViewEntry> newViews) {
    return withViews(newViews, groups, nextViewId);
  }

  public Catalog withViews(
      List<ViewEntry> newViews, List<FeatureGroup> newGroups, int newNextViewId) {
    return new Catalog(
        streams,
        List.copyOf(newViews),
        newNextViewId,
        nextStreamId,
        newGroups,
        droppedVersions,
        regrouping,
        erasures,
        evaluationRules,
        laterChanges);
  }

  public Catalog withGroups(List<FeatureGroup> newGroups) {
    return new Catalog(
        streams,
        views,
        nextViewId,
        nextStreamId,
        newGroups,
        droppedVersions,
        regrouping,
        erasures,
        evaluationRules,
        laterChanges);
  }

  public Catalog withRegrouping(Regrouping newRegrouping) {
    int nextId = Math.max(nextViewId, newRegrouping.group().id() + 1);
    return new Catalog(
        streams,
        views,
        nextId,
        nextStreamId,
        groups,
        droppedVersions,
        newRegrouping,
        erasures,
        evaluationRules,
        laterChanges);
  }

  public Catalog withErasures(Erasures newErasures) {
    return new Catalog(
        streams,
        views,
        nextViewId,
        nextStreamId,
        groups,
        droppedVersions,
        regrouping,
        newErasures,
        evaluationRules,
        laterChanges);
  }

  public Catalog withEvaluationRules(EvaluationRules newRules) {
    return new Catalog(
        streams,
        views,
        nextViewId,
        nextStreamId,
        groups,
        droppedVersions,
        regrouping,
        erasures,
        newRules,
        laterChanges);
  }

  public Catalog withPostBackupChanges(Map<String, PostBackupChanges> newChanges) {
    return new Catalog(
        streams,
        views,
        nextViewId,
        nextStreamId,
        groups,
        droppedVersions,
        regrouping,
        erasures,
        evaluationRules,
        newChanges);
  }

  public Map<String, PostBackupChanges> getPostBackupChanges() {
    return laterChanges == null ? Map.of() : laterChanges;
  }

  public EvaluationRules getEvaluationRules() {
    return evaluationRules == null ? EvaluationRules.NONE : evaluationRules;
  }

  public Catalog withErasureProgress(ErasureProgress progress) {
    return withErasures(getErasures().withProgress(progress));
  }

  public Erasures getErasures() {
    return erasures == null ? Erasures.NONE : erasures;
  }

  public ErasureProgress getErasureProgress() {
    return getErasures().progress();
  }

  public @Nullable StreamSchema findStream(int streamId) {
    // The index is streamId - 1, less the number of dropped streams before it.
    int index = Math.min(streamId, streams.size()) - 1;
    while (index >= 0 && streams.get(index).id() > streamId) {
      index--;
    }
    return index >= 0 && streams.get(index).id() == streamId ? streams.get(index) : null;
  }

  /** Returns whether any stream's history is yet to be copied to an added key. */
  public boolean isRekeying() {
    return streams.stream()
        .flatMap(stream -> stream.keys().stream())
        .anyMatch(StreamSchema.KeyBinding::isRekeying);
  }

  /**
   * Returns the highest rate in events a second that a version which reads a stream's key allows
   * its rekey. It is 0 while all are paused.
   */
  public double computeMaxRekeyRate(int streamId, int entityId) {
    return views.stream()
        .filter(
            view ->
                view.state() != ViewState.FAILED
                    && view.definition().entityId() == entityId
                    && view.definition().features().stream()
                        .anyMatch(feature -> feature.streamId() == streamId))
        .mapToDouble(Catalog::getMaxRate)
        .max()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private static double getMaxRate(ViewEntry view) {
    if (view.state() == ViewState.PAUSED) {
      return 0;
    }
    return view.maxReplayRate() == 0 ? Double.POSITIVE_INFINITY : (double) view.maxReplayRate();
  }

  /** Returns the key of {@code view}'s entity in each of its streams. */
  public List<StreamSchema.KeyBinding> listKeys(ViewDefinition view) {
    return view.features().stream()
        .map(ViewDefinition.Feature::streamId)
        .distinct()
        .flatMap(streamId -> Stream.ofNullable(findStream(streamId)))
        .flatMap(stream -> Stream.ofNullable(stream.findKey(view.entityId())))
        .toList();
  }

  /** Returns the highest {@code rekeyedTime} of the keys that {@code view} reads. */
  public long computeRekeyedTime(ViewDefinition view) {
    return listKeys(view).stream().mapToLong(StreamSchema.KeyBinding::rekeyedTime).max().orElse(0);
  }

  public boolean isStreamDropped(int streamId) {
    return streamId >= 1 && streamId < nextStreamId && findStream(streamId) == null;
  }

  /** See {@link ExpiredRecords#findMinLogAppendTime}. */
  public long findMinLogAppendTime(int streamId, long eventTime) {
    StreamSchema stream = findStream(streamId);
    return stream == null
        ? Long.MIN_VALUE
        : stream.getExpiredRecords().findMinLogAppendTime(eventTime);
  }

  public @Nullable FeatureGroup findGroup(int groupId) {
    int low = 0;
    int high = groups.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      int middleId = groups.get(middle).definition().id();
      if (middleId == groupId) {
        return groups.get(middle);
      } else if (middleId < groupId) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return null;
  }

  public @Nullable StreamSchema findStream(String name) {
    for (StreamSchema stream : streams) {
      if (stream.name().equals(name)) {
        return stream;
      }
    }
    return null;
  }

  /** Throws {@link IllegalArgumentException} if there is no such stream. */
  public StreamSchema requireStream(String name) {
    StreamSchema stream = findStream(name);
    if (stream == null) {
      throw new IllegalArgumentException(
          "unknown stream '" + name + "'; the streams are " + listStreamNames());
    }
    if (stream.isTable()) {
      throw new IllegalArgumentException(TableSchema.describeUseAsStream(name));
    }
    return stream;
  }

  /** Returns the stream of a table, or null if {@code name} is none. */
  public @Nullable StreamSchema findTable(String name) {
    StreamSchema stream = findStream(name);
    return stream != null && stream.isTable() ? stream : null;
  }

  /** Throws {@link IllegalArgumentException} if there is no such table. */
  public StreamSchema requireTable(String name) {
    StreamSchema table = findTable(name);
    if (table == null) {
      throw new IllegalArgumentException(
          "unknown table '"
              + name
              + "'; the tables are "
              + listTables().stream().map(StreamSchema::name).toList());
    }
    return table;
  }

  public List<StreamSchema> listTables() {
    return streams.stream().filter(StreamSchema::isTable).toList();
  }

  /** Returns the names of the streams that are not a table's. */
  public List<String> listStreamNames() {
    return streams.stream().filter(stream -> !stream.isTable()).map(StreamSchema::name).toList();
  }

  /** Throws {@link IllegalArgumentException} if there is no such version. */
  public ViewEntry requireView(String name, int version) {
    ViewEntry view = findView(name, version);
    if (view == null) {
      throw new IllegalArgumentException(
          "there is no view '"
              + name
              + "' with "
              + (version == ACTIVE_VERSION ? "an active version" : "version " + version));
    }
    return view;
  }

  /** Throws {@link IllegalArgumentException} unless the version is {@code READY}. */
  public ViewDefinition requireReadyView(String name, int version) {
    ViewEntry view = requireView(name, version);
    if (TableSchema.isTableView(view.definition())) {
      throw new IllegalArgumentException(
          "'" + name + "' is a table, which keeps no past rows; look its fields up in a stream");
    }
    if (view.state() != ViewState.READY) {
      throw new IllegalArgumentException(
          "version %d of view '%s' is %s, not READY"
              .formatted(view.definition().version(), name, view.state()));
    }
    return view.definition();
  }

  /** Returns the last dropped version that is selected, and whose streams exist; or null. */
  public @Nullable ViewDefinition findDroppedView(Predicate<ViewDefinition> isSelected) {
    return droppedVersions.stream()
        .flatMap(dropped -> Stream.ofNullable(dropped.definition()))
        .filter(isSelected)
        .filter(
            view ->
                view.features().stream()
                    .allMatch(feature -> findStream(feature.streamId()) != null))
        .reduce((earlier, later) -> later)
        .orElse(null);
  }

  public @Nullable ViewEntry findView(int viewId) {
    for (ViewEntry view : views) {
      if (view.definition().id() == viewId) {
        return view;
      }
    }
    return null;
  }

  public @Nullable ViewEntry findView(String name, int version) {
    for (int i = 0; i < views.size(); i++) {
      ViewEntry view = views.get(i);
      boolean isSelected =
          version == ACTIVE_VERSION ? view.active() : view.definition().version() == version;
      if (isSelected && view.definition().name().equals(name)) {
        return view;
      }
    }
    return null;
  }
}
