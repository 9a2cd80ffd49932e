package io.freshpipe.core.compute.pipeline;

import io.freshpipe.core.compute.expression.ViewScopes;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Catalog.DroppedVersion;
import io.freshpipe.protocol.catalog.CatalogCodec;
import io.freshpipe.protocol.catalog.FeatureGroup;
import io.freshpipe.protocol.catalog.Lookup;
import io.freshpipe.protocol.catalog.StreamExtensions;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies a pipeline file to a catalog. Pure and deterministic. */
public final class PipelineCompiler {
  static final String[] SECTION_NAMES = {"tables", "streams", "views"};

  private static final int MAX_STREAMS = 1024;
  private static final int MAX_VIEW_VERSIONS = 1024;
  private static final int MAX_CATALOG_BYTES = 1 << 20;

  private final Diagnostics diagnostics = new Diagnostics();
  private final List<StreamSchema> streams;
  private final List<ViewEntry> views;
  private final List<FeatureGroup> groups;
  private final List<Integer> viewIds = new ArrayList<>();
  private final List<String> changes = new ArrayList<>();
  private final Catalog original;
  private final ApplyOptions options;
  private int nextViewId;

  private PipelineCompiler(Catalog original, ApplyOptions options) {
    this.original = original;
    this.options = options;
    streams = new ArrayList<>(original.streams());
    views = new ArrayList<>(original.views());
    groups = new ArrayList<>(original.groups());
    nextViewId = original.nextViewId();
  }

  /** Returns the catalog with the file's additions, or throws {@link PipelineException}. */
  public static ApplyResult apply(Catalog current, String yaml, ApplyOptions options) {
    if (options.maxReplayRate() < 0) {
      throw new PipelineException(
          "the maximum replay rate is " + options.maxReplayRate() + "; expected 0 or more");
    }
    return new PipelineCompiler(current, options).applyFile(yaml);
  }

  /** Applies a file, and reuses stored features. */
  public static ApplyResult apply(Catalog current, String yaml, long maxReplayRate) {
    return apply(current, yaml, new ApplyOptions(maxReplayRate, false, 0));
  }

  private ApplyResult applyFile(String yaml) {
    YamlValue.Section file = YamlReader.readDocument(yaml, diagnostics).readSection(SECTION_NAMES);
    diagnostics.runStep(
        () ->
            file.readEntries("tables", MAX_STREAMS)
                .forEach(table -> diagnostics.runStep(() -> applyTable(table))));
    diagnostics.runStep(
        () ->
            file.readEntries("streams", MAX_STREAMS).stream()
                .sorted(Comparator.comparing(ReferenceCompiler::hasReference))
                .forEach(stream -> diagnostics.runStep(() -> applyStream(stream))));
    // Views are checked against valid streams only, so that one error is not reported many times.
    diagnostics.throwIfFailed();
    diagnostics.runStep(
        () ->
            file.readEntries("views", MAX_VIEW_VERSIONS)
                .forEach(view -> diagnostics.runStep(() -> applyView(view))));
    diagnostics.throwIfFailed();
    Catalog catalog = buildCatalog();
    LookupCheck.checkLookups(catalog);
    if (!options.force()) {
      LookupCheck.requireReadySources(original, catalog);
    }
    ByteWriter encoded = new ByteWriter();
    CatalogCodec.write(catalog, encoded);
    StreamExtensions.writeExtensions(catalog.streams(), encoded);
    if (streams.size() > MAX_STREAMS
        || views.size() > MAX_VIEW_VERSIONS
        || encoded.getSize() > MAX_CATALOG_BYTES) {
      throw new PipelineException(
          String.format(
              Locale.ROOT,
              "the catalog would have %d streams, %d view versions and %d bytes; the limits are %d, %d and %d; drop unused versions",
              streams.size(),
              views.size(),
              encoded.getSize(),
              MAX_STREAMS,
              MAX_VIEW_VERSIONS,
              MAX_CATALOG_BYTES));
    }
    VersionReservations.checkNameLimit(original, catalog);
    return new ApplyResult(catalog, List.copyOf(viewIds), List.copyOf(changes));
  }

  private Catalog buildCatalog() {
    return new Catalog(
        List.copyOf(streams),
        List.copyOf(views),
        nextViewId,
        original.nextStreamId(),
        groups,
        original.droppedVersions(),
        original.regrouping(),
        original.erasures(),
        original.evaluationRules(),
        original.laterChanges());
  }

  private void applyTable(YamlValue value) {
    ApplyResult result = new TableCompiler(buildCatalog(), value, options).compile();
    streams.clear();
    streams.addAll(result.catalog().streams());
    views.clear();
    views.addAll(result.catalog().views());
    groups.clear();
    groups.addAll(result.catalog().groups());
    nextViewId = result.catalog().nextViewId();
    viewIds.addAll(result.viewIds());
    changes.addAll(result.changes());
  }

  private static void requireNoTable(YamlValue value, Catalog catalog, String kind) {
    if (catalog.findTable(value.getName()) != null) {
      throw value.createError("a table has this name; give the " + kind + " another");
    }
  }

  private void applyStream(YamlValue value) {
    Catalog catalog = buildCatalog();
    requireNoTable(value, catalog, "stream");
    StreamSchema stream = new StreamCompiler(catalog, value, options, diagnostics).compile();
    StreamSchema previous = catalog.findStream(stream.id());
    if (previous == null) {
      streams.add(stream);
      changes.add("added stream " + stream.name());
      if (stream.topic() != null) {
        changes.add(TopicCompiler.describeTopic(stream));
      }
      return;
    }
    streams.set(streams.indexOf(previous), stream);
    if (!stream.getTopic().equals(previous.getTopic())) {
      changes.add(TopicCompiler.describeTopic(stream));
    }
    if (stream.retentionMillis() != previous.retentionMillis()
        || !Objects.equals(stream.retentionGrowth(), previous.retentionGrowth())) {
      changes.add(
          "changed the retention of stream "
              + stream.name()
              + " to "
              + formatDuration(stream.retentionMillis()));
      long expiryTime = stream.computeExpiryTime(options.timeMillis());
      if (expiryTime > options.timeMillis() - stream.retentionMillis()) {
        changes.add(
            "stream %s still refuses events before %s, since %s"
                .formatted(
                    stream.name(),
                    Instant.ofEpochMilli(expiryTime),
                    expiryTime <= original.getErasureProgress().computeExpiredEndTime()
                        ? "earlier ones may belong to an erasure that has expired"
                        : "a feature that was applied earlier ignores them"));
      }
    }
    if (stream.rejectsUnknownFields() != previous.rejectsUnknownFields()) {
      changes.add("changed on_unknown_field of stream " + stream.name());
    }
    if (stream.rejectsInvalidBatch() != previous.rejectsInvalidBatch()) {
      changes.add("changed on_invalid of stream " + stream.name());
    }
    stream.fields().stream()
        .skip(previous.fields().size())
        .forEach(
            field -> changes.add("added field " + field.name() + " to stream " + stream.name()));
    for (Lookup lookup : stream.getLookups()) {
      if (!previous.getLookups().contains(lookup)) {
        changes.add(
            "%s the lookup of field %s of stream %s"
                    .formatted(
                        lookup.isRemoved() ? "removed" : "added",
                        stream.fields().get(lookup.fieldIndex()).name(),
                        stream.name())
                + (previous.hasActiveLookups()
                    ? ""
                    : "; its writers now need the read role, and a Java client of 0.5.0 or later"));
      }
    }
    stream.keys().stream()
        .skip(previous.keys().size())
        .forEach(
            key ->
                changes.add(
                    "added key %s to stream %s, which stores one more copy of each retained event"
                        .formatted(key.entity(), stream.name())));
    stream.sources().stream()
        .filter(source -> !previous.sources().contains(source))
        .forEach(source -> changes.add("added source " + source + " to stream " + stream.name()));
    previous.sources().stream()
        .filter(source -> !stream.sources().contains(source))
        .forEach(source -> changes.add("retired source " + source + " of stream " + stream.name()));
  }

  private void applyView(YamlValue value) {
    Catalog catalog = buildCatalog();
    requireNoTable(value, catalog, "view");
    int previousErrorCount = diagnostics.getErrorCount();
    ViewCompiler compiler = new ViewCompiler(catalog, value, diagnostics, Map.of());
    ViewDefinition view = compiler.compile();
    if (diagnostics.getErrorCount() > previousErrorCount) {
      return;
    }
    ViewEntry active = catalog.findView(view.name(), Catalog.ACTIVE_VERSION);
    if (active != null && active.definition().entityId() != view.entityId()) {
      throw value.createError(
          "all versions of a view must have the entity '"
              + active.definition().entity()
              + "'; use another view name");
    }
    if (active != null && !active.definition().groupBy().equals(view.groupBy())) {
      throw value.createError(
          "all versions of a view must have the group_by "
              + active.definition().groupBy().stream()
                  .map(ViewDefinition.GroupPart::expression)
                  .toList()
              + "; use another view name");
    }
    String label = "view " + view.name() + " version " + view.version();
    ViewEntry existing = catalog.findView(view.name(), view.version());
    if (existing == null) {
      ViewDefinition added = matchReservation(value, view, compiler);
      changes.add("added " + label);
      views.add(startReplay(added, active == null));
      return;
    }
    requireUnchanged(value, existing.definition(), view);
    if (existing.state() == ViewState.FAILED) {
      changes.add("restarted the failed replay of " + label);
      views.set(views.indexOf(existing), startReplay(view, existing.active()));
      return;
    }
    viewIds.add(existing.definition().id());
    long maxReplayRate = options.maxReplayRate();
    if (existing.state() != ViewState.READY
        && maxReplayRate != 0
        && maxReplayRate != existing.maxReplayRate()) {
      views.set(views.indexOf(existing), existing.withMaxReplayRate(maxReplayRate));
      changes.add("capped the replay of " + label + " at " + maxReplayRate + " events a second");
    }
  }

  private ViewEntry startReplay(ViewDefinition view, boolean active) {
    viewIds.add(nextViewId++);
    Catalog catalog = buildCatalog();
    ViewDefinition definition = MinEventTimes.assignTimes(view, original, catalog, options);
    GroupPlanner planner = new GroupPlanner(definition, catalog, options);
    ViewDefinition group = planner.createGroup();
    ViewState state = group.features().isEmpty() ? ViewState.READY : ViewState.REPLAYING;
    groups.add(new FeatureGroup(group, state, active, options.maxReplayRate()));
    if (!active) {
      changes.add(
          "view " + view.name() + " version " + view.version() + " " + planner.describePlan());
    }
    return new ViewEntry(
        definition, state, active, options.maxReplayRate(), null, planner.listLocations());
  }

  private void requireUnchanged(YamlValue value, ViewDefinition existing, ViewDefinition view) {
    Map<String, Object> previous = indexFeatures(existing);
    Map<String, Object> current = indexFeatures(view);
    Set<String> changedNames = new TreeSet<>(previous.keySet());
    changedNames.addAll(current.keySet());
    changedNames.removeIf(name -> Objects.equals(previous.get(name), current.get(name)));
    changedNames.removeIf(name -> isBoundedLastEventTime(previous.get(name), current.get(name)));
    if (!changedNames.isEmpty()) {
      throw createVersionError(
          value,
          view,
          "already exists and is immutable, but the file changes "
              + String.join(", ", changedNames));
    }
  }

  /**
   * Release 0.1.0 stored a windowless {@code last(event_time)} with the retention as its window.
   */
  private boolean isBoundedLastEventTime(@Nullable Object stored, @Nullable Object applied) {
    if (!(applied instanceof Feature feature && stored instanceof Feature storedFeature)) {
      return false;
    }
    StreamSchema stream = Objects.requireNonNull(buildCatalog().findStream(feature.streamId()));
    long windowMillis = storedFeature.windowMillis();
    return stream.hasHadRetention(windowMillis)
        && ViewScopes.findRetainedField(feature, stream) == ViewScopes.RETAINED_EVENT_TIME
        && new Feature(
                "",
                stream.id(),
                feature.function(),
                feature.value(),
                null,
                windowMillis,
                ViewCompiler.computeDefaultResolution(windowMillis),
                0)
            .equals(stored);
  }

  /**
   * Returns {@code view}, or its dropped version, which may have taken windows from a former
   * retention.
   */
  private ViewDefinition matchReservation(
      YamlValue value, ViewDefinition view, ViewCompiler compiler) {
    List<Long> reservedHashes =
        original.droppedVersions().stream()
            .filter(
                dropped ->
                    dropped.name().equals(view.name())
                        && dropped.getMinVersion() <= view.version()
                        && view.version() <= dropped.version())
            .map(DroppedVersion::definitionHash)
            .toList();
    if (reservedHashes.isEmpty()) {
      return view;
    }
    Catalog catalog = buildCatalog();
    return Stream.concat(Stream.of(view), compiler.compileForFormerRetentions())
        .filter(
            candidate ->
                reservedHashes.contains(DefinitionHashes.computeHash(candidate))
                    || reservedHashes.contains(
                        DefinitionHashes.computeSchemaHash(candidate, catalog)))
        .findFirst()
        .orElseThrow(
            () ->
                createVersionError(
                    value,
                    view,
                    reservedHashes.equals(List.of(0L))
                        ? "is among the numbers whose definitions were dropped too long ago to compare"
                        : "was dropped with another definition, and a version number keeps its meaning"));
  }

  private RuntimeException createVersionError(YamlValue value, ViewDefinition view, String reason) {
    IntStream currentVersions =
        views.stream()
            .map(ViewEntry::definition)
            .filter(other -> other.name().equals(view.name()))
            .mapToInt(ViewDefinition::version);
    IntStream droppedVersions =
        original.droppedVersions().stream()
            .filter(dropped -> dropped.name().equals(view.name()))
            .mapToInt(DroppedVersion::version);
    long nextVersion = 1L + IntStream.concat(currentVersions, droppedVersions).max().orElseThrow();
    return value.createError(
        "version " + view.version() + " " + reason + "; use 'version: " + nextVersion + "'");
  }

  /** Returns all features by name, since the order of a YAML mapping has no meaning. */
  private static Map<String, Object> indexFeatures(ViewDefinition view) {
    Map<String, Object> features = new HashMap<>();
    view.features().forEach(feature -> features.put(feature.name(), feature.toIdentity()));
    view.derived().forEach(derived -> features.put(derived.name(), derived));
    view.request().forEach(field -> features.put(ViewScopes.REQUEST_PREFIX + field.name(), field));
    return features;
  }

  /** Formats a duration in the largest unit that divides it. */
  static String formatDuration(long millis) {
    long[] unitMillis = {86_400_000, 3_600_000, 60_000, 1000};
    for (int i = 0; i < unitMillis.length; i++) {
      if (millis % unitMillis[i] == 0) {
        return Long.toString(millis / unitMillis[i]) + "dhms".charAt(i);
      }
    }
    return millis + "ms";
  }
}
