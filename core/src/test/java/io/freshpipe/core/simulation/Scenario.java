package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;

import io.freshpipe.core.base.runtime.MemoryObjectStore;
import io.freshpipe.core.base.runtime.ObjectStorage;
import io.freshpipe.core.log.state.LogTuning;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The faults of a run. Random faults rarely line up as a safety rule's counterexample needs, so the
 * other scenarios direct them, with random timing, workload and tuning.
 */
enum Scenario {
  RANDOM_FAULTS(0, 0, ScenarioContext::runRandomFaults),
  SINGLE_FAULT(0, 0, AvailabilityScenarios::runSingleFault),
  METADATA_GROUP_DOWN(6, 3, AvailabilityScenarios::stopMetadataGroup),
  DEAD_NODE(5, 2, AvailabilityScenarios::replaceDeadNode),
  ROW_MEMORY_FULL(3, 2, AvailabilityScenarios::fillRowMemory),
  LOST_COPY(3, 1, RestartScenarios::loseCopyOfLaggingGroup),
  FORGOTTEN_TERM(3, 1, RestartScenarios::forgetTerm),
  FORGOTTEN_TERM_AFTER_REPORTS(3, 1, RestartScenarios::forgetTermAfterReports),
  UNSYNCED_REPORT(3, 1, RestartScenarios::reportUnsyncedEntry),
  OLD_MEMBERSHIP(4, 1, RestartScenarios::restoreOldMembership),
  LAST_COPY_IN_LOG(3, 1, RestartScenarios::leaveLastCopyInLog),
  ALL_WALS_DAMAGED(3, 1, RestartScenarios::damageAllWals),
  TRUSTED_DISK(3, 2, RestartScenarios::trustDiskWithoutPeer),
  REPLACED_PROCESS(3, 1, DuplicateProcessScenarios::resumeReplacedProcess),
  FORGOTTEN_RETIREMENT(3, 1, DuplicateProcessScenarios::resumeBesideRestartedPeer),
  RESTART_BESIDE_REPLACED_PROCESS(3, 1, DuplicateProcessScenarios::restartBesideReplacedProcess),
  REPLACED_PROCESS_AFTER_MOVE(3, 1, DuplicateProcessScenarios::resumeBesideNewVoter),
  CONCURRENT_STARTS(3, 1, DuplicateProcessScenarios::startConcurrently),
  RANDOM_DUPLICATES(3, 2, DuplicateProcessScenarios::switchProcessesAtRandom),
  RESTART_BESIDE_DEAD_NODE(3, 2, PairScenarios::restartBesideDeadNode),
  UNCOMMITTED_REMOVAL(3, 1, PairScenarios::reportUncommittedRemoval),
  HIDDEN_PROMOTION(3, 1, PairScenarios::hidePromotionFromOtherVoter),
  LOST_PAIR_VOTER(3, 2, PairScenarios::loseVoterOfPair),
  RECOVERY_ON_BOTH_SIDES(5, 5, PairScenarios::recoverOnBothSides),
  RESTART_BESIDE_STALLED_DISK(3, 2, PairScenarios::restartBesideStalledDisk),
  DEPOSED_LEADER(3, 3, WatermarkScenarios::hearDeposedLeader),
  DELAYED_REPLIES(3, 1, WatermarkScenarios::delayRepliesToDeposedLeader),
  RETURNING_LEADER(3, 1, WatermarkScenarios::reelectLeaderWithOldEntries),
  ISOLATED_LEARNER(4, 1, WatermarkScenarios::isolateLeaderWithLearner),
  SUSPENDED_MACHINE(3, 1, WatermarkScenarios::suspendMachine),
  CONSECUTIVE_SUSPENSIONS(3, 1, WatermarkScenarios::suspendFollowersInTurn),
  OUTDATED_CATALOG(3, 2, RetentionScenarios::isolateNodeWithClient),
  BACKFILL_RETENTION(0, 0, RetentionScenarios::expireBackfilledEvents),
  ROLLING_UPGRADE(0, 0, UpgradeScenarios::upgradeNodeByNode),
  REGROUPING(0, 0, RegroupingScenarios::regroupUnderFaults),
  MISSED_COMMANDS(0, 0, CatalogScenarios::changeCatalogDuringCut),
  HALF_OF_CLOCKS_WRONG(0, 0, ClockScenarios::shiftHalfOfClocks),
  OBJECT_STORE(0, 0, ObjectStoreScenarios::evictUnderFaults),
  SPLIT(0, 0, SplitScenarios::splitUnderFaults),
  SPLIT_WITH_OBJECT_STORE(0, 0, SplitScenarios::splitWithObjectStore),
  INTERRUPTED_SWITCH(0, 0, SplitScenarios::interruptSwitch),
  FAILURE_AT_SPLIT_START(0, 0, SplitScenarios::failAtSplitStart),
  RECOVERY_DURING_SPLIT(3, 0, SplitScenarios::recoverDuringSplit),
  COMBINED_GROUPS(0, 0, RegroupingScenarios::combineUnderFaults),
  REGIONS(6, 0, Regions::loseRegionsUnderFaults),
  // The remaining scenarios simulate several minutes.
  ID_EVICTION(3, 1, AvailabilityScenarios::resendAfterEviction),
  LIVE_OVERLOAD(3, 1, AvailabilityScenarios::overloadSmallHeap),
  LIVE_RETENTION(3, 1, RetentionScenarios::expireLiveEvents);

  private static final int SLOW_SCENARIO_PERIOD = 200;
  private static final long LARGE_LIMIT_BYTES = 1L << 30;

  // 0 stands for a random count.
  private final int nodeCount;
  private final int partitionCount;

  @SuppressWarnings("ImmutableEnumChecker") // The scripts are static methods.
  private final Consumer<ScenarioContext> script;

  Scenario(int nodeCount, int partitionCount, Consumer<ScenarioContext> script) {
    this.nodeCount = nodeCount;
    this.partitionCount = partitionCount;
    this.script = script;
  }

  /** Gives the odd seeds random faults, and the even ones the other scenarios in turn. */
  static Scenario selectForSeed(long seed) {

    List<Scenario> slow = List.copyOf(EnumSet.range(ID_EVICTION, LIVE_RETENTION));
    if (seed % SLOW_SCENARIO_PERIOD == 0) {
      return slow.get(Math.floorMod(seed / SLOW_SCENARIO_PERIOD - 1, slow.size()));
    }
    if (seed % 2 != 0) {
      return seed % 8 == 3 ? OBJECT_STORE : RANDOM_FAULTS;
    }
    List<Scenario> directed = List.of(values()).subList(1, values().length);
    Scenario scenario = directed.get(Math.floorMod(seed / 2, directed.size()));
    return slow.contains(scenario) ? SINGLE_FAULT : scenario;
  }

  /** Only the scenarios that direct no fault at a role follow {@code prefersIndexNodes}. */
  SimulatedCluster.Shape createShape(RandomGenerator random, boolean prefersIndexNodes) {
    boolean isNetworkSlow = this == RANDOM_FAULTS && random.nextInt(4) == 0;
    return new SimulatedCluster.Shape(
        nodeCount == 0 ? random.nextInt(3, 6) : nodeCount,
        nodeCount == 0 && prefersIndexNodes ? random.nextInt(2, 4) : 0,
        partitionCount == 0 ? random.nextInt(1, 4) : partitionCount,
        random.nextLong(50_000, isNetworkSlow ? 20 * MILLISECOND : MILLISECOND),
        // With a tiny memory_limit, rows are merged constantly and read from disk.
        random.nextInt(3) == 0 ? random.nextLong(2000, 50_000) : LARGE_LIMIT_BYTES,
        this == LIVE_OVERLOAD ? random.nextLong(200_000, 400_000) : LARGE_LIMIT_BYTES,
        random.nextLong(500, 6000),
        createTuning(random));
  }

  /** Returns whether the operator also erases keys and adds one, in one of seven seeds. */
  boolean changesKeys(long seed) {
    return switch (this) {
      case RANDOM_FAULTS,
          OBJECT_STORE,
          DEAD_NODE,
          TRUSTED_DISK,
          OUTDATED_CATALOG,
          SPLIT,
          SPLIT_WITH_OBJECT_STORE,
          FAILURE_AT_SPLIT_START,
          INTERRUPTED_SWITCH,
          RECOVERY_DURING_SPLIT,
          REGIONS ->
          seed % 7 == 1;
      default -> false;
    };
  }

  /** Returns whether the nodes have changing pacing intervals, in two of eleven seeds. */
  boolean variesLoopLoads(long seed) {
    return (this == RANDOM_FAULTS
            || this == SINGLE_FAULT
            || this == OBJECT_STORE
            || this == REGIONS)
        && seed % 11 >= 9;
  }

  String getZone(int nodeId) {
    return this == REGIONS ? Regions.getZone(nodeId) : "zone";
  }

  /** Returns null if the nodes have no object store. */
  ObjectStorage createObjectStorage(RandomGenerator random) {
    return this == OBJECT_STORE || this == SPLIT_WITH_OBJECT_STORE
        ? new ObjectStorage(
            new MemoryObjectStore(), random.nextLong(1, 4000), /* keepsRestartInput= */ false)
        : null;
  }

  void runFaults(ScenarioContext context) {
    if (this != RANDOM_FAULTS) {
      context.runBetween(500, 1000);
    }
    script.accept(context);
  }

  private LogTuning createTuning(RandomGenerator random) {
    long minCopiedRecords = random.nextLong(5, 200);
    long maxAppendBytes = random.nextInt(3) == 0 ? random.nextLong(1, 2000) : 1 << 20;
    return switch (this) {
      case RETURNING_LEADER, HIDDEN_PROMOTION ->
          new LogTuning(1 << 20, 60 * SECOND, minCopiedRecords, 1);
      case LAST_COPY_IN_LOG, ALL_WALS_DAMAGED ->
          new LogTuning(300, 300 * MILLISECOND, minCopiedRecords, maxAppendBytes);
      case OUTDATED_CATALOG, BACKFILL_RETENTION, OBJECT_STORE, SPLIT_WITH_OBJECT_STORE ->
          new LogTuning(
              random.nextLong(300, 3000),
              random.nextLong(300, 1500) * MILLISECOND,
              minCopiedRecords,
              maxAppendBytes);
      default ->
          new LogTuning(
              random.nextLong(300, 10_000),
              random.nextLong(300, 8000) * MILLISECOND,
              minCopiedRecords,
              maxAppendBytes);
    };
  }
}
