package io.freshpipe.client.routing;

import io.freshpipe.client.Features;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadCause;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.StoredKeys;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.message.ViewAnswers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets a decision's reads of many small views of one key share one {@link PendingRead}, so that
 * their cost follows the features. See journal/shared-reads.md.
 */
final class SharedReads {
  /** Fewer reads gain too little to risk repeating all of them. */
  private static final int MIN_RUN_LENGTH = 8;

  private final CoreContext context;
  private final List<KeyRead> reads;
  // By the index of the read. A read that shares nothing has none.
  private final @Nullable Run[] runs;

  private record EntityKey(int entityId, String key) {}

  /** Reads of one key, with no other read of that key between them. */
  private static final class Run {
    final int firstIndex;
    final List<Integer> sourceStreamIds;
    final List<String> names = new ArrayList<>();
    @Nullable Answer parsedAnswer;
    // The views of parsedAnswer, in order. It is empty if that lacks any.
    List<ViewFeatures> views = List.of();
    @Nullable ReadResult result;
    int deliveredCount;

    Run(int firstIndex, List<Integer> sourceStreamIds) {
      this.firstIndex = firstIndex;
      this.sourceStreamIds = sourceStreamIds;
    }
  }

  private record ViewFeatures(int version, Features features) {}

  private SharedReads(CoreContext context, List<KeyRead> reads) {
    this.context = context;
    this.reads = reads;
    runs = new Run[reads.size()];
  }

  /** Returns null if no reads can be shared. {@code isRoutable} selects the reads that are sent. */
  static @Nullable SharedReads planReads(
      CoreContext context, List<KeyRead> reads, Predicate<KeyRead> isRoutable) {
    if (reads.size() < MIN_RUN_LENGTH || !context.routing().canShareReads()) {
      return null;
    }
    SharedReads plan = new SharedReads(context, reads);
    Map<EntityKey, Run> openRuns = new HashMap<>();
    for (int i = 0; i < reads.size(); i++) {
      if (isRoutable.test(reads.get(i))) {
        plan.addRead(i, openRuns);
      }
    }
    for (int i = 0; i < reads.size(); i++) {
      Run run = plan.runs[i];
      plan.runs[i] = run == null || run.names.size() < MIN_RUN_LENGTH ? null : run;
    }
    return plan;
  }

  /** A read that cannot join ends its key's run, since the key's offsets must not fall. */
  private void addRead(int index, Map<EntityKey, Run> openRuns) {
    KeyRead read = reads.get(index);
    ViewIndex views = context.routing().getViews();
    ViewDefinition view =
        Objects.requireNonNull(views.findView(read.view(), read.version())).definition();
    String storedKey =
        StoredKeys.findStoredKey(
            context.routing().getTable().catalog(), view, Objects.requireNonNull(read.key()));
    if (storedKey == null) {
      return;
    }

    EntityKey key = new EntityKey(view.entityId(), storedKey);
    List<Integer> sourceStreamIds = views.findSourceStreamIds(read.view());
    if (sourceStreamIds == null
        || read.version() != Catalog.ACTIVE_VERSION
        || !read.group().isEmpty()
        || !read.features().isEmpty()) {
      openRuns.remove(key);
      return;
    }
    Run run = openRuns.get(key);
    if (run == null || !run.sourceStreamIds.equals(sourceStreamIds)) {
      run = new Run(index, sourceStreamIds);
      openRuns.put(key, run);
    }
    run.names.add(read.view());
    runs[index] = run;
  }

  /** Returns the index of the read whose {@link PendingRead} serves read {@code index}. */
  int getFirstIndex(int index) {
    Run run = runs[index];
    return run == null ? index : run.firstIndex;
  }

  BoundArguments addOtherViews(int index, BoundArguments arguments) {
    Run run = runs[index];
    return run == null
        ? arguments
        : arguments.withValues(
            arguments.values().withOtherViews(run.names.subList(1, run.names.size())));
  }

  /** Returns whether a response lacks some of its views, which then need separate reads. */
  boolean hasPartialAnswer(@Nullable PendingRead[] pendingReadsByIndex, long now) {
    for (int i = 0; i < runs.length; i++) {
      Run run = runs[i];
      PendingRead read = run == null || run.firstIndex != i ? null : pendingReadsByIndex[i];
      if (run == null || read == null) {
        continue;
      }
      Answer answer = read.selectAnswer(now);
      // Any other cause may be that of one view.
      if (answer == null
          ? read.getFailureCause() != ReadCause.UNAVAILABLE
          : !tryParseAnswer(run, answer)) {
        return true;
      }
    }
    return false;
  }

  /** Does what {@link PendingRead#deliver} does. It must be called for each read, in order. */
  ReadResult deliver(
      int index, PendingRead pendingRead, long now, AnswerBudget.@Nullable Refusal refusal) {
    Run run = runs[index];
    if (run == null) {
      return pendingRead.deliver(now, refusal);
    }
    if (run.result == null) {
      Answer answer = pendingRead.selectAnswer(now);
      boolean isPartial = answer != null && !tryParseAnswer(run, answer);
      run.result =
          pendingRead.deliver(
              now,
              refusal == null && isPartial
                  ? new AnswerBudget.Refusal(
                      ReadCause.UNAVAILABLE, "the node's views differ from the client's")
                  : refusal);
    }

    KeyRead read = reads.get(index);
    ReadResult shared = run.result;
    ViewFeatures view = run.views.isEmpty() ? null : run.views.get(run.deliveredCount++);
    return new ReadResult(
        read.view(),
        view == null || shared.stalenessBoundMillis().isEmpty() ? read.version() : view.version(),
        read.key(),
        shared.status(),
        shared.stalenessBoundMillis(),
        shared.evaluatedAt(),
        shared.offset(),
        shared.partition(),
        shared.nodeId(),
        view == null || shared.status() == ReadStatus.REFUSED ? Features.EMPTY : view.features(),
        shared.cause(),
        shared.error(),
        shared.group(),
        shared.beforeWrite());
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean tryParseAnswer(Run run, Answer answer) {
    if (answer != run.parsedAnswer) {
      run.parsedAnswer = answer;
      List<ViewAnswers.View> views = ViewAnswers.tryReadViews(answer.context().features());
      if (views == null) {
        context.routing().pauseSharedReads();
      }
      run.views =
          views == null || views.size() != run.names.size() ? List.of() : verifyViews(run, views);
    }
    return !run.views.isEmpty();
  }

  /** Returns no views unless all match the client's catalog. */
  private List<ViewFeatures> verifyViews(Run run, List<ViewAnswers.View> views) {
    RoutingCache routing = context.routing();
    List<ViewFeatures> verified = new ArrayList<>(views.size());
    for (ViewAnswers.View view : views) {
      ViewEntry entry = routing.getViews().findView(view.viewId());
      if (entry == null
          || !entry.definition().name().equals(run.names.get(verified.size()))
          || view.fingerprint()
              != routing.getFingerprint(entry.definition(), routing.getPartitionCount())) {
        return List.of();
      }
      verified.add(
          new ViewFeatures(
              entry.definition().version(), new Features(entry.definition(), view.features())));
    }
    return verified;
  }
}
