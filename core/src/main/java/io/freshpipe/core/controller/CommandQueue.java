package io.freshpipe.core.controller;

import io.freshpipe.core.base.runtime.TaskExecutor;
import io.freshpipe.core.base.runtime.WorkClass;
import io.freshpipe.core.controller.ControlMessage.AdminReply;
import io.freshpipe.core.controller.ControlMessage.AdminRequest;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.AdminResult.Status;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.CommandOutcome;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.core.metadata.cluster.NodeEntry;
import io.freshpipe.core.metadata.cluster.NodeState;
import io.freshpipe.core.metadata.report.NodeReport;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.Erasure;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs admin commands on the metadata leader, one at a time. Every outcome is committed, an error
 * too, so a deposed leader never answers from outdated metadata and no command runs twice.
 */
final class CommandQueue {
  static final long COMMAND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Ends before the origin's timeout, whose message cannot name the cause. */
  private static final long CHECK_TIMEOUT_NANOS =
      COMMAND_TIMEOUT_NANOS - TimeUnit.SECONDS.toNanos(1);

  private static final long PROPAGATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(7);
  private static final long CATCH_UP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MAX_PENDING_COUNT = 32;

  private final ControlChannel channel;
  private final TaskExecutor executor;
  private final NodeTracker tracker;
  private final LongSupplier startRound;
  private final Map<Long, PendingCommand> commands = new LinkedHashMap<>();
  private boolean isCompiling;

  private static final class PendingCommand {
    final int originId;
    final AdminRequest request;
    final long receivedNanos;
    final @Nullable ErasureTiming erasureTiming;
    long committedNanos;
    @Nullable Catalog compiledCatalog;
    @Nullable CommandEffect compiledEffect;

    PendingCommand(int originId, AdminRequest request, NodeTracker tracker, long receivedNanos) {
      this.originId = originId;
      this.request = request;
      this.receivedNanos = receivedNanos;
      erasureTiming =
          request.command() instanceof AdminCommand.Erase erase
              ? new ErasureTiming(tracker, erase)
              : null;
    }
  }

  CommandQueue(
      ControlChannel channel, TaskExecutor executor, NodeTracker tracker, LongSupplier startRound) {
    this.channel = channel;
    this.executor = executor;
    this.tracker = tracker;
    this.startRound = startRound;
  }

  /** Queues a command. If the queue is full, it is dropped, and its origin sends it again. */
  void addCommand(int originId, AdminRequest request, long nowNanos) {
    if (commands.size() < MAX_PENDING_COUNT) {
      commands.putIfAbsent(
          request.requestId(), new PendingCommand(originId, request, tracker, nowNanos));
    }
  }

  /** Returns whether a change of the catalog would make a pipeline file compile again. */
  boolean isApplyInProgress(Catalog catalog) {
    return isCompiling
        || commands.values().stream()
            .anyMatch(
                command -> command.committedNanos == 0 && catalog.equals(command.compiledCatalog));
  }

  boolean isEmpty() {
    return commands.isEmpty();
  }

  /** Answers each committed command whose version every running node has. */
  void sendReplies(ClusterMetadata metadata, long nowNanos) {
    commands.values().removeIf(command -> finishCommand(command, metadata, nowNanos));
  }

  /**
   * Returns the delta of the oldest command that is not committed, or null if none is ready. A
   * {@code timeMillis} of 0 is unknown. With a {@code waitReason}, only drains run.
   */
  @Nullable MetadataDelta createDelta(
      ClusterMetadata metadata, @Nullable String waitReason, long timeMillis, long nowNanos) {
    for (PendingCommand command : commands.values()) {
      long commandId = command.request.requestId();
      if (metadata.findOutcome(commandId) != null) {
        continue;
      }
      String lag =
          command.request.command() instanceof AdminCommand.FinalizeUpgrade
              ? describeSilentNodes(metadata, command.receivedNanos, nowNanos)
              : findLag(command.request.command(), metadata.catalog());
      if (lag == null
          && timeMillis == 0
          && command.request.command() instanceof AdminCommand.FinalizeUpgrade) {
        lag = "the metadata leader does not know the cluster time yet; check the wall clocks";
      }
      if (command.erasureTiming != null && timeMillis != 0) {
        // An erasure with an earlier time would miss records that arrived before it.
        boolean hasReports = command.erasureTiming.pollReports(metadata, startRound, nowNanos);
        long logTime = command.erasureTiming.getMaxLogAppendTime();
        boolean isLogAhead = logTime > timeMillis + Erasure.TIME_MARGIN_MILLIS;
        if (nowNanos - command.receivedNanos <= CATCH_UP_TIMEOUT_NANOS
            && (isLogAhead || !hasReports)) {
          continue;
        }
        if (isLogAhead) {
          return CommandEffect.changeNothing(
                  Status.UNAVAILABLE,
                  "nothing is erased, since a log's time is ahead of cluster time; most wall clocks are or were wrong, so erase the key again after "
                      + Instant.ofEpochMilli(logTime))
              .toDelta(commandId, metadata, timeMillis);
        }
      }
      if (waitReason != null && !(command.request.command() instanceof AdminCommand.Drain)) {
        lag = waitReason;
      }
      if (lag == null) {
        CommandEffect effect = evaluateCommand(command, metadata, timeMillis);
        return effect == null ? null : effect.toVerifiedDelta(commandId, metadata, timeMillis);
      }
      if (nowNanos - command.receivedNanos > CATCH_UP_TIMEOUT_NANOS) {
        return CommandEffect.changeNothing(Status.CONFLICT, lag)
            .toDelta(commandId, metadata, timeMillis);
      }
    }
    return null;
  }

  /**
   * Names the nodes that may be running, but have not confirmed their release since {@code
   * sinceNanos}, or returns null.
   */
  private @Nullable String describeSilentNodes(
      ClusterMetadata metadata, long sinceNanos, long nowNanos) {
    List<Integer> silentIds =
        metadata.nodes().stream()
            .filter(node -> node.state() == NodeState.UP || tracker.isRunning(node, nowNanos))
            .filter(node -> !tracker.hasConfirmedRelease(node, sinceNanos))
            .map(NodeEntry::id)
            .toList();
    return silentIds.isEmpty()
        ? null
        : "nodes " + silentIds + " do not answer; start them, or drain them";
  }

  private @Nullable String findLag(AdminCommand command, Catalog catalog) {
    return command instanceof AdminCommand.Drop drop
        ? DropCheck.findWaitReason(drop, catalog, tracker.getReports())
        : findPromotionLag(command, catalog);
  }

  /** Returns why a promotion must wait for its version's groups to catch up, or null. */
  private @Nullable String findPromotionLag(AdminCommand command, Catalog catalog) {
    ViewEntry view =
        command instanceof AdminCommand.Promote promote && !promote.force()
            ? catalog.findView(promote.view(), promote.version())
            : null;
    if (view == null) {
      return null;
    }
    List<Integer> groupIds = view.listGroupIds();
    for (Map.Entry<Integer, IndexedReport> entry : tracker.getReports().entrySet()) {
      for (NodeReport.Replica replica : entry.getValue().getReport().replicas()) {
        if (replica.serving() && !Collections.disjoint(replica.laggingGroupIds(), groupIds)) {
          return "view %s version %d is behind live traffic in partition %d on node %d; try again later, or use cheaper expressions"
              .formatted(
                  view.definition().name(),
                  view.definition().version(),
                  replica.partition(),
                  entry.getKey());
        }
      }
    }
    return null;
  }

  /** A majority of each partition must report a version, since it has every committed event. */
  private Set<Integer> collectFullHistoryViewIds(ClusterMetadata metadata) {
    return metadata.catalog().views().stream()
        .map(view -> view.definition().id())
        .filter(
            viewId ->
                IntStream.range(0, metadata.getPartitionCount())
                    .allMatch(partition -> hasFullHistory(viewId, partition, metadata)))
        .collect(Collectors.toSet());
  }

  private boolean hasFullHistory(int viewId, int partition, ClusterMetadata metadata) {
    List<Integer> hostIds = metadata.getPlacement(partition).hosts();
    int reportCount = 0;
    for (int nodeId : hostIds) {
      IndexedReport report = tracker.getReports().get(nodeId);
      NodeReport.Replica replica = report == null ? null : report.findReplica(partition);
      if (replica != null && replica.serving() && replica.fullHistoryViewIds().contains(viewId)) {
        reportCount++;
      }
    }
    return reportCount > hostIds.size() / 2;
  }

  private boolean finishCommand(PendingCommand command, ClusterMetadata metadata, long nowNanos) {
    CommandOutcome outcome = metadata.findOutcome(command.request.requestId());
    if (outcome == null) {
      List<CommandOutcome> recent = metadata.recentCommands();
      if (recent.size() == MetadataDelta.MAX_RECENT_COMMAND_COUNT
          && recent.getFirst().version() > command.request.baseVersion() + 1) {
        String message = "too many commands are running at once; this one may have taken effect";
        sendReply(command, AdminResult.of(Status.UNAVAILABLE, message));
        return true;
      }
      if (isCompiling && nowNanos - command.receivedNanos > CHECK_TIMEOUT_NANOS) {
        sendReply(
            command, AdminResult.of(Status.UNAVAILABLE, AdminResult.CHECK_IN_PROGRESS_MESSAGE));
        return true;
      }
      return nowNanos - command.receivedNanos > COMMAND_TIMEOUT_NANOS;
    }
    if (command.committedNanos == 0) {
      command.committedNanos = nowNanos;
    }
    // A node whose time is before the erasure's would drop the key's later events.
    if (command.erasureTiming != null
        && nowNanos - command.receivedNanos <= CHECK_TIMEOUT_NANOS
        && !command.erasureTiming.haveNodesReachedErasure(metadata, nowNanos)) {
      return false;
    }
    boolean isFinished =
        !needsPropagation(command.request.command(), outcome)
            || nowNanos - command.committedNanos > PROPAGATION_TIMEOUT_NANOS
            || (isPropagationFinished(command.request.command(), outcome, metadata, nowNanos)
                && (nowNanos - command.receivedNanos > CATCH_UP_TIMEOUT_NANOS
                    || !hasCompilingVersion(outcome, metadata.catalog())));
    if (isFinished) {
      sendReply(command, checkPropagation(command.request.command(), outcome, metadata));
    }
    return isFinished;
  }

  /** A caller may promote a version that replays nothing as soon as its {@code apply} returns. */
  private static boolean hasCompilingVersion(CommandOutcome outcome, Catalog catalog) {
    return catalog.views().stream()
        .filter(view -> view.state() == ViewState.REPLAYING && !view.hasOwnGroup())
        .map(
            view ->
                new AdminResult.ViewVersion(view.definition().name(), view.definition().version()))
        .anyMatch(outcome.result().views()::contains);
  }

  /** Returns whether every running node has the outcome, and no disk write can change the reply. */
  private boolean isPropagationFinished(
      AdminCommand command, CommandOutcome outcome, ClusterMetadata metadata, long nowNanos) {
    return tracker.findNodesBelowVersion(metadata, outcome.version(), nowNanos).isEmpty()
        && findPartitionWithOutdatedLeader(command, outcome, metadata).isEmpty()
        && (tracker.findNodesBelowStoredVersion(metadata, outcome.version(), nowNanos).isEmpty()
            || checkPropagation(command, outcome, metadata).equals(outcome.result()));
  }

  /**
   * Withholds the success of a change of the catalog while two replicas of a partition lack it on
   * disk, since they could acknowledge writes and prove bounds under the former catalog.
   */
  private AdminResult checkPropagation(
      AdminCommand command, CommandOutcome outcome, ClusterMetadata metadata) {
    if (!changesCatalog(command) || !needsPropagation(command, outcome)) {
      return outcome.result();
    }
    for (int partition = 0; partition < metadata.getPartitionCount(); partition++) {
      List<Integer> outdatedIds =
          tracker.findHostsBelowStoredVersion(metadata, partition, outcome.version());
      if (outdatedIds.size() > 1) {
        return AdminResult.of(
            Status.UNAVAILABLE,
            ("%s, but nodes %s, which hold partition %d, have not received it"
                    + " or cannot write it to disk; until then they may use the former catalog")
                .formatted(
                    outcome.result().status() == Status.OK
                        ? "the command is committed"
                        : outcome.result().message() + " in the committed catalog",
                    outdatedIds,
                    partition));
      }
    }
    OptionalInt outdatedPartition = findPartitionWithOutdatedLeader(command, outcome, metadata);
    return outdatedPartition.isEmpty()
        ? outcome.result()
        : AdminResult.of(
            Status.UNAVAILABLE,
            ("the command is committed, but no leader of partition %d has confirmed it;"
                    + " until then, it may store events under the former catalog")
                .formatted(outdatedPartition.getAsInt()));
  }

  /**
   * Only a leader's own catalog can refuse a write in a former encoding, or a decision's write for
   * a removed view, since its client sees no unknown name.
   */
  private OptionalInt findPartitionWithOutdatedLeader(
      AdminCommand command, CommandOutcome outcome, ClusterMetadata metadata) {
    return needsCurrentLeaders(command, metadata.catalog())
        ? IntStream.range(0, metadata.getPartitionCount())
            .filter(
                partition -> tracker.mayHaveOutdatedLeader(metadata, partition, outcome.version()))
            .findFirst()
        : OptionalInt.empty();
  }

  private static boolean needsCurrentLeaders(AdminCommand command, Catalog catalog) {
    return switch (command) {
      case AdminCommand.Apply apply ->
          !apply.dryRun() && catalog.streams().stream().anyMatch(StreamSchema::hasChangedEncoding);
      case AdminCommand.Promote promote -> mayRemoveFeature(promote, catalog);
      case AdminCommand.Drop _, AdminCommand.Cancel _, AdminCommand.DropView _ -> true;
      default -> false;
    };
  }

  private static boolean mayRemoveFeature(AdminCommand.Promote promote, Catalog catalog) {
    ViewEntry promoted = catalog.findView(promote.view(), promote.version());
    List<String> names = promoted == null ? List.of() : promoted.definition().listAnswerNames();
    return catalog.views().stream()
        .map(ViewEntry::definition)
        .anyMatch(
            view ->
                view.name().equals(promote.view()) && !names.containsAll(view.listAnswerNames()));
  }

  /** A caller that repeats a drop takes "does not exist" for its success. */
  private static boolean needsPropagation(AdminCommand command, CommandOutcome outcome) {
    Status status = outcome.result().status();
    return status == Status.OK
        || (status == Status.BAD_REQUEST
            && (command instanceof AdminCommand.Drop
                || command instanceof AdminCommand.DropView
                || command instanceof AdminCommand.DropStream
                || command instanceof AdminCommand.DropTable));
  }

  private static boolean changesCatalog(AdminCommand command) {
    return switch (command) {
      case AdminCommand.Apply apply -> !apply.dryRun();
      case AdminCommand.ViewCommand _,
          AdminCommand.DropView _,
          AdminCommand.DropTable _,
          AdminCommand.DropStream _ ->
          true;
      case AdminCommand.Erase _, AdminCommand.EndTopicLoad _, AdminCommand.AcceptRestoreLoss _ ->
          true;
      case AdminCommand.Drain _,
          AdminCommand.SplitPartitions _,
          AdminCommand.CancelSplit _,
          AdminCommand.SetLeaderZones _,
          AdminCommand.FinalizeUpgrade _ ->
          false;
    };
  }

  private void sendReply(PendingCommand command, AdminResult result) {
    channel.sendMessage(command.originId, new AdminReply(command.request.requestId(), result));
  }

  /** Evaluates a command. SQL is parsed off the event loop; null means "not yet". */
  private @Nullable CommandEffect evaluateCommand(
      PendingCommand pending, ClusterMetadata metadata, long timeMillis) {
    AdminCommand command = pending.request.command();
    if (command instanceof AdminCommand.Erase && timeMillis == 0) {
      return null;
    }
    if (!(command instanceof AdminCommand.Apply || command instanceof AdminCommand.Promote)) {
      return CommandEffect.evaluateCommand(command, metadata, timeMillis);
    }
    if (metadata.catalog().equals(pending.compiledCatalog)) {
      return pending.compiledEffect;
    }
    if (!isCompiling && timeMillis != 0) {
      isCompiling = true;
      Set<Integer> oversizedGroupIds =
          tracker.getReports().values().stream()
              .flatMap(report -> report.getReport().health().oversizedGroupIds().stream())
              .collect(Collectors.toSet());
      Set<Integer> fullHistoryViewIds = collectFullHistoryViewIds(metadata);
      executor.<CommandEffect>submitTask(
          WorkClass.RECOVERY,
          ClusterMetadata.METADATA_GROUP,
          () ->
              CommandEffect.evaluateCommand(
                  command, metadata, timeMillis, oversizedGroupIds, fullHistoryViewIds),
          effect -> {
            isCompiling = false;
            pending.compiledCatalog = metadata.catalog();
            pending.compiledEffect = effect;
          },
          failure -> {
            throw new IllegalStateException("compiling a pipeline file failed", failure);
          });
    }
    return null;
  }
}
