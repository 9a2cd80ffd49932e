package io.freshpipe.core.compute.feature;

import io.freshpipe.core.base.erasure.RecordEraser;
import io.freshpipe.core.compute.expression.GroupEvaluator;
import io.freshpipe.core.compute.expression.SqlStrings;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.LegacyOrder;
import io.freshpipe.protocol.catalog.TableSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.ValueTag;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A compiled feature group. Thread-safe, and immutable apart from its pool of scratch space and
 * {@link #hasOversizedRow}.
 */
public final class ViewProgram {
  /** Each field of such a record is assumed to have the record's size, which saves decoding it. */
  private static final int SMALL_RECORD_BYTES = 1024;

  /** A section of each row, which the updates of one stream feed up to an age. */
  record SectionPlan(long maxAge, Supplier<RowSection> factory) {}

  /** The limit for all distinct counters of a row together, at 24 bytes a value. */
  private static final int MAX_PENDING_VALUE_COUNT = 1 << 16;

  /** A sketch or a decayed sum takes about as long to update as this many other features. */
  private static final int SKETCH_COST = 4;

  /** An expression of this length takes about as long to evaluate as a feature does to update. */
  private static final int SQL_LENGTH_PER_COST = 16;

  final StreamPlan[] streams;
  final List<SectionPlan> sections;

  /** The {@link #sections}, with an {@link AnswerSection} in place of each one that has one. */
  final List<SectionPlan> answerSections;

  final List<FeaturePlan.TotalPlan> totals;
  final List<FeaturePlan> features;
  final List<FeaturePlan.ExtensionPlan> extensions;
  final List<FieldType> resultTypes;

  /** For each section, the index of its {@link CappedValues} if it is a {@link RecentValues}. */
  final int[] cappedSectionIndexes;

  /** Only updates with an {@link UpdateExtension} affect the sections from this one on. */
  final int firstExtensionSectionIndex;

  /** For each section, its {@link SectionPlan#maxAge}. */
  final long[] sectionMaxAges;

  private final ViewDefinition definition;
  private final long maxRecordCost;
  private final RecordEraser eraser;
  private final ExternalGroupParts externalGroupParts;
  // Holds as many workspaces as threads have used the program at once.
  // It has no lock, since the event loop must not wait for a descheduled worker.
  private final Deque<RowWorkspace> idleWorkspaces = new ConcurrentLinkedDeque<>();
  // One more, which takes no allocation to release.
  private final AtomicReference<@Nullable RowWorkspace> lastWorkspace = new AtomicReference<>();

  @SuppressWarnings("ThreadLocalUsage") // A projector belongs to one program.
  private final ThreadLocal<Projector> threadProjector =
      ThreadLocal.withInitial(this::createProjector);

  private volatile boolean hasOversizedRow;

  ViewProgram(
      ViewDefinition definition,
      ViewPlanner planner,
      RecordEraser eraser,
      ExternalGroupParts externalGroupParts) {
    this.externalGroupParts = externalGroupParts;
    this.eraser = eraser.maxId() == 0 ? RecordEraser.NONE : eraser;
    this.definition = definition;
    streams = planner.createStreamPlans();
    sections = List.copyOf(planner.sections);
    answerSections = planner.planAnswerSections();
    firstExtensionSectionIndex = planner.firstExtensionSectionIndex;
    sectionMaxAges = sections.stream().mapToLong(SectionPlan::maxAge).toArray();
    totals = List.copyOf(planner.totals);
    features = List.of(planner.features);
    extensions = List.copyOf(planner.extensions);
    resultTypes = List.of(planner.resultTypes);
    maxRecordCost = computeMaxRecordCost();
    cappedSectionIndexes = new int[sections.size()];
    Arrays.fill(cappedSectionIndexes, FeaturePlan.ExtensionPlan.NO_SECTION);
    for (int i = 0; i < features.size(); i++) {
      if (features.get(i) instanceof FeaturePlan.Recent plan) {
        cappedSectionIndexes[plan.sectionIndex()] = extensions.get(i).cappedSectionIndex();
      }
    }
  }

  /** Compiles a validated definition against the streams of {@code catalog}. */
  public static ViewProgram compile(ViewDefinition definition, Catalog catalog) {
    return new ProgramCompiler(definition, catalog).finishProgram();
  }

  public ViewDefinition getDefinition() {
    return definition;
  }

  /** Returns the erasures that the rows reflect. The log's entries may still have their keys. */
  public RecordEraser getEraser() {
    return eraser;
  }

  /** Returns whether the rows are a table's, whose fold needs each record's log append time. */
  public boolean isTable() {
    return streams.length == 1 && streams[0].table != null;
  }

  public LegacyOrder getLegacyOrder(int streamId) {
    return Objects.requireNonNull(findStream(streamId)).legacyOrder;
  }

  /** Returns the ids of the streams that the view uses, ascending. */
  public int[] getStreamIds() {
    return Arrays.stream(streams).mapToInt(stream -> stream.streamId).sorted().toArray();
  }

  /**
   * Returns the indexes, ascending, of the fields that the view reads in the stream's events up to
   * {@code maxEventTime}, for answers at or after {@code evictionTime}.
   */
  public int[] getFieldIndexes(int streamId, long maxEventTime, long evictionTime) {
    if (isTable()) {
      // A record can have fields that the table gained after this program was compiled.
      return IntStream.range(0, TableSchema.MAX_FIELD_COUNT).toArray();
    }
    long minAge = Window.computeAge(maxEventTime, evictionTime);
    IntStream inputIndexes =
        Arrays.stream(streams)
            .filter(stream -> stream.streamId == streamId)
            .flatMap(
                stream ->
                    Stream.concat(
                        stream.groupParts.stream(),
                        Arrays.stream(stream.operands)
                            .filter(operand -> minAge <= operand.maxAge())
                            .map(StreamPlan.Operand::expression)))
            .flatMapToInt(expression -> Arrays.stream(expression.getInputIndexes()));
    StreamPlan plan = findStream(streamId);
    return IntStream.concat(
            inputIndexes,
            plan == null || plan.windowTimeIndex < 0
                ? IntStream.empty()
                : IntStream.of(plan.windowTimeIndex))
        .distinct()
        .sorted()
        .toArray();
  }

  /**
   * Returns the lowest event time that can affect an answer at or after {@code evictionTime}:
   * {@link Long#MIN_VALUE} with an unbounded {@code last}, and {@link Long#MAX_VALUE} for an unused
   * stream.
   */
  public long computeMinEventTime(int streamId, long evictionTime) {
    long minEventTime = Long.MAX_VALUE;
    for (Feature feature : definition.features()) {
      if (feature.streamId() == streamId) {
        Window window = Window.of(feature);
        minEventTime = Math.min(minEventTime, window.computeMinEventTime(evictionTime));
      }
    }
    return minEventTime;
  }

  /**
   * Returns whether no answer at or after {@code evictionTime} changes if each of the stream's
   * event times from {@code minTime} to {@code maxTime} is replaced by {@code maxTime}.
   */
  public boolean areTimesEquivalent(int streamId, long minTime, long maxTime, long evictionTime) {
    StreamPlan stream = Objects.requireNonNull(findStream(streamId));
    if (stream.windowTimeIndex >= 0
        || stream.groupParts.stream().anyMatch(part -> part.getPlainInputIndex() < 0)) {
      return false;
    }
    for (int i = 0; i < extensions.size(); i++) {
      Feature feature = definition.features().get(i);
      Input input = extensions.get(i).input();
      Window window = extensions.get(i).window();
      if (feature.streamId() != streamId
          || Window.computeAge(maxTime, evictionTime) > window.computeMaxAge()) {
        continue;
      }
      boolean needsExactTimes =
          switch (feature.function()) {
            case FIRST, LAST, LAST_N, DECAYED_SUM -> true;
            case COUNT, SUM, AVG, MIN, MAX, STDDEV, COUNT_DISTINCT, QUANTILE, TOP_K -> false;
          };
      if (needsExactTimes
          || stream.isComputed(input.whereIndex())
          || stream.isComputed(input.valueIndex())
          || minTime < input.minEventTime()
          || window.computeBucket(minTime) != window.computeBucket(maxTime)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the cost of folding an event at {@code eventTime}, in updates of a plain feature. */
  public int estimateFoldCost(int streamId, long eventTime, long evictionTime) {
    long age = Window.computeAge(eventTime, evictionTime);
    return definition.features().stream()
        .filter(feature -> feature.streamId() == streamId)
        .filter(feature -> age <= Window.of(feature).computeMaxAge())
        .mapToInt(
            feature ->
                switch (feature.function()) {
                  case COUNT_DISTINCT, QUANTILE, TOP_K, DECAYED_SUM -> SKETCH_COST;
                  default -> 1;
                })
        .sum();
  }

  /**
   * Returns the most that a live record can cost, in updates of a plain feature. That is {@link
   * Long#MAX_VALUE} if the expressions' cost depends on the length of its strings.
   */
  public long getMaxRecordCost() {
    return maxRecordCost;
  }

  private long computeMaxRecordCost() {
    if (!Arrays.stream(streams).allMatch(StreamPlan::hasBoundedCost)) {
      return Long.MAX_VALUE;
    }
    long sqlLength =
        Stream.concat(
                definition.features().stream()
                    .flatMap(feature -> Stream.of(feature.where(), feature.value())),
                definition.groupBy().stream().map(ViewDefinition.GroupPart::expression))
            .filter(Objects::nonNull)
            .distinct()
            .mapToLong(String::length)
            .sum();
    return features.size() + sqlLength / SQL_LENGTH_PER_COST;
  }

  /** Returns the heap that a fold needs for each record of one of the stream's blocks. */
  public long estimateUpdateBytes(int streamId) {
    return Objects.requireNonNull(findStream(streamId)).estimateUpdateBytes();
  }

  /** Returns the heap that a fold needs for the computed strings of one section of a stream. */
  public long estimateStringBytes(int streamId, long recordCount) {
    return StreamProjector.estimateStringBytes(
        Objects.requireNonNull(findStream(streamId)), recordCount);
  }

  /** Returns the heap of a {@link RowWorkspace}, without its row. */
  public long estimateWorkspaceBytes() {
    return BucketTargets.CAPACITY
        * Arrays.stream(streams).mapToLong(StreamPlan::estimateUpdateBytes).sum();
  }

  /** Returns whether the expressions together may read more than {@code maxBytes} of a record. */
  public boolean exceedsEvaluatedBytes(RecordCursor record, long maxBytes) {
    return estimateEvaluatedBytes(record) > maxBytes;
  }

  /** Returns how much the expressions together may read of a record. */
  public long estimateEvaluatedBytes(RecordCursor record) {
    StreamPlan stream = findStream(record.getStreamId());
    if (stream == null) {
      return 0;
    }
    if (record.getRecordLength() <= SMALL_RECORD_BYTES) {
      return (long) record.getRecordLength() * stream.evaluatedFields.size();
    }
    return stream.evaluatedFields.stream()
            .mapToLong(use -> Math.min(use.maxBytes(), getStringBytes(record, use.index())))
            .sum()
        + Arrays.stream(stream.patternFields)
            .mapToLong(fields -> SqlStrings.estimateRereadBytes(sumStringBytes(record, fields)))
            .sum();
  }

  private static long sumStringBytes(RecordCursor record, int[] fields) {
    return Arrays.stream(fields).mapToLong(field -> getStringBytes(record, field)).sum();
  }

  private static long getStringBytes(RecordCursor record, int field) {
    return !record.isNull(field) && record.getTag(field) == ValueTag.STRING
        ? record.getStringLength(field)
        : 0;
  }

  /** Returns whether this process has refused a read because a row of the group was oversized. */
  public boolean hasOversizedRow() {
    return hasOversizedRow;
  }

  public void recordOversizedRow() {
    hasOversizedRow = true;
  }

  /**
   * Returns the key of the row that {@code record} belongs to. With {@code group_by}, it is null if
   * the record has no group, or is of a stream that the program does not use.
   */
  public byte @Nullable [] findRowKey(RecordCursor record) {
    if (definition.groupBy().isEmpty()) {
      return Arrays.copyOfRange(
          record.getArray(), record.getKeyStart(), record.getKeyStart() + record.getKeyLength());
    }
    StreamPlan stream = findStream(record.getStreamId());
    ByteWriter rowKey =
        stream == null
            ? null
            : new GroupEvaluator(stream.groupParts)
                .findRowKey(record.getArray(), record.getKeyStart(), record.getKeyLength(), record);
    return rowKey == null ? null : rowKey.toByteArray();
  }

  /** Returns the evaluator of {@code group_by} for a stream that the program uses. */
  public GroupEvaluator createGroupEvaluator(int streamId) {
    return new GroupEvaluator(Objects.requireNonNull(findStream(streamId)).groupParts);
  }

  public ExternalGroupParts getExternalGroupParts() {
    return externalGroupParts;
  }

  public Projector createProjector() {
    return new Projector(streams);
  }

  /** Returns the calling thread's projector, which stays in the CPU's cache for all partitions. */
  public Projector getThreadProjector() {
    return threadProjector.get();
  }

  public boolean usesStream(int streamId) {
    return findStream(streamId) != null;
  }

  @Nullable StreamPlan findStream(int streamId) {
    return StreamPlan.findPlan(streams, streamId);
  }

  public RowWorkspace acquireWorkspace() {
    RowWorkspace workspace = lastWorkspace.getAndSet(null);
    workspace = workspace == null ? idleWorkspaces.pollLast() : workspace;
    return workspace == null ? new RowWorkspace(this) : workspace;
  }

  /** Returns a workspace that holds no memory of earlier rows. */
  public RowWorkspace createWorkspace() {
    return new RowWorkspace(this);
  }

  /**
   * Returns a workspace for rows that are only updated and encoded, and never evaluated. It is not
   * for {@link #releaseWorkspace}.
   */
  public RowWorkspace createRewriteWorkspace() {
    RowWorkspace workspace = new RowWorkspace(this);
    long counterCount = features.stream().filter(FeaturePlan.Distinct.class::isInstance).count();
    workspace.scratch.maxPendingValueCount =
        (int) Math.ceilDiv(MAX_PENDING_VALUE_COUNT, Math.max(2, counterCount));
    return workspace;
  }

  public void releaseWorkspace(RowWorkspace workspace) {
    if (workspace.isReusable() && !lastWorkspace.compareAndSet(null, workspace)) {
      idleWorkspaces.addLast(workspace);
    }
  }
}
