package io.freshpipe.server.topic;

import io.freshpipe.core.metadata.topic.TopicPosition;
import io.freshpipe.core.metadata.topic.TopicState;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;

/**
 * One topic on three brokers, each of which learns of changes with its own delay. One broker at a
 * time is faulty.
 */
final class SimulatedKafka implements Brokers {
  private static final int BROKER_COUNT = 3;
  private static final int NO_BROKER = -1;

  /** That of every record, as from a producer whose clock is slow. */
  static final long WRONG_TIMESTAMP = 1;

  /** A record. A marker or an aborted record never gets a commit time. */
  static final class LoggedRecord {
    final int id;
    final int partition;
    long commitMillis = Long.MAX_VALUE;
    boolean isDeleted;
    boolean isCompacted;

    LoggedRecord(int id, int partition) {
      this.id = id;
      this.partition = partition;
    }
  }

  private static final class Partition {
    final List<LoggedRecord> log = new ArrayList<>();
    final List<LoggedRecord> transaction = new ArrayList<>();
    // By leader epoch.
    final Map<Integer, Integer> truncatedEnds = new HashMap<>();
    Leader leader;
    int startOffset;

    int getStableOffset() {
      return transaction.isEmpty() ? log.size() : log.lastIndexOf(transaction.getFirst());
    }
  }

  final List<LoggedRecord> records = new ArrayList<>();

  /** Counts the polls that a deposed leader would have answered as out of range. */
  int outOfRangeCount;

  private final VirtualTime time;
  private final SplittableRandom random;
  private final List<Partition> partitions = new ArrayList<>();
  private final View[] views = new View[BROKER_COUNT];
  // By partition, where the faulty broker's log ended when it was deposed.
  private final Map<Integer, Integer> deposedEnds = new HashMap<>();
  private int faultyId = NO_BROKER;
  private int stoppedId = NO_BROKER;
  // The faulty broker, or one that only the readers cannot reach.
  private int silentId = NO_BROKER;

  SimulatedKafka(VirtualTime time, SplittableRandom random) {
    this.time = time;
    this.random = random;
    addPartition();
    addPartition();
    Arrays.setAll(views, _ -> createCurrentView());
    time.repeatTask(() -> random.nextInt(200), () -> updateView(selectHealthyBroker()));
  }

  void addPartition() {
    partitions.add(new Partition());
    electLeader(partitions.getLast(), 0);
  }

  void produceRecord() {
    int index = random.nextInt(partitions.size());
    LoggedRecord record = appendRecord(index);
    if (!partitions.get(index).transaction.isEmpty() && random.nextBoolean()) {
      partitions.get(index).transaction.add(record);
    } else {
      record.commitMillis = time.getMillis();
    }
  }

  void runTransaction(long durationMillis) {
    int index = random.nextInt(partitions.size());
    List<LoggedRecord> transaction = partitions.get(index).transaction;
    transaction.add(appendRecord(index));
    time.scheduleTask(
        durationMillis,
        () -> {
          if (random.nextBoolean()) {
            transaction.forEach(record -> record.commitMillis = time.getMillis());
          }
          transaction.clear();
          appendRecord(index);
        });
  }

  void compactRecentRecord() {
    LoggedRecord record = records.get(records.size() - random.nextInt(1, 10));
    record.isCompacted = true;
    record.isDeleted = true;
  }

  void deleteOldRecords() {
    Partition partition = partitions.get(random.nextInt(partitions.size()));
    partition.startOffset = random.nextInt(partition.startOffset, partition.getStableOffset() + 1);
    partition.log.subList(0, partition.startOffset).forEach(record -> record.isDeleted = true);
  }

  /** Deposes the first partition's leader for good. It still answers, from its former metadata. */
  void fenceLeader() {
    faultyId = partitions.getFirst().leader.brokerId();
    moveLeaderships();
  }

  /** Cuts the readers off from the first partition's leader, which its producers still reach. */
  void silenceLeader() {
    silentId = partitions.getFirst().leader.brokerId();
  }

  /** Stops a healthy broker cleanly, which all but the faulty one learn. */
  void stopBroker() {
    stoppedId = selectHealthyBroker();
    silentId = stoppedId;
    partitions.forEach(partition -> electLeader(partition, partition.leader.epoch() + 1));
  }

  private void moveLeaderships() {
    for (Partition partition : partitions) {
      if (partition.leader.brokerId() == faultyId) {
        deposedEnds.put(partitions.indexOf(partition), partition.log.size());
        electLeader(partition, partition.leader.epoch() + 1);
      }
    }
  }

  /** Moves a broker's leaderships without its knowledge. It still claims them, if it answers. */
  void deposeBroker(long durationMillis) {
    if (faultyId != NO_BROKER) {
      return;
    }
    faultyId = random.nextInt(BROKER_COUNT);
    silentId = random.nextBoolean() ? NO_BROKER : random.nextInt(BROKER_COUNT);
    moveLeaderships();
    time.scheduleTask(
        durationMillis,
        () -> {
          silentId = NO_BROKER;
          faultyId = NO_BROKER;
          deposedEnds.clear();
          Arrays.setAll(views, _ -> createCurrentView());
        });
  }

  @Override
  public CompletableFuture<View> fetchBootstrapView() {
    return fetchView(createNode(random.nextInt(BROKER_COUNT)));
  }

  @Override
  public CompletableFuture<View> fetchView(Node broker) {
    return answerRequest(broker, () -> views[broker.id()]);
  }

  @Override
  public CompletableFuture<Map<Integer, Long>> fetchEndOffsets(
      Node broker, Map<Integer, Integer> epochsByPartition) {
    return answerRequest(
        broker,
        () -> {
          Map<Integer, Long> offsets = new HashMap<>();
          epochsByPartition.forEach(
              (index, epoch) -> {
                if (!new Leader(broker.id(), epoch)
                    .equals(views[broker.id()].leaders().get(index))) {
                  throw new KafkaException("not the leader");
                }
                offsets.put(
                    index,
                    (long)
                        (broker.id() == faultyId
                            ? deposedEnds.get(index)
                            : partitions.get(index).log.size()));
              });
          return offsets;
        });
  }

  @Override
  public CompletableFuture<Long> fetchDeleteRetentionMillis(Node broker) {
    return answerRequest(broker, () -> Long.MAX_VALUE);
  }

  @Override
  public CompletableFuture<Map<Integer, Long>> fetchEpochEndOffsets(
      Node broker, Map<Integer, Integer> epochsByPartition) {
    return answerRequest(
        broker,
        () -> {
          Map<Integer, Long> offsets = new HashMap<>();
          epochsByPartition.forEach(
              (index, epoch) ->
                  offsets.put(
                      index,
                      (long)
                          partitions
                              .get(index)
                              .truncatedEnds
                              .getOrDefault(epoch, partitions.get(index).log.size())));
          return offsets;
        });
  }

  @Override
  public CompletableFuture<Map<Integer, TopicState.LoadRange>> fetchRanges(
      Node broker, Map<Integer, Integer> epochsByPartition) {
    return fetchEndOffsets(broker, epochsByPartition)
        .thenApply(
            ends ->
                ends.keySet().stream()
                    .collect(
                        Collectors.toMap(
                            index -> index,
                            index ->
                                new TopicState.LoadRange(
                                    partitions.get(index).startOffset,
                                    Math.min(
                                        ends.get(index),
                                        partitions.get(index).getStableOffset())))));
  }

  /** Elects a leader that lacks the newest {@code recordCount} records. */
  void truncatePartition(int index, int recordCount) {
    Partition partition = partitions.get(index);
    List<LoggedRecord> tail =
        partition.log.subList(partition.log.size() - recordCount, partition.log.size());
    tail.forEach(record -> record.isDeleted = true);
    tail.clear();
    partition.truncatedEnds.put(partition.leader.epoch(), partition.log.size());
    electLeader(partition, partition.leader.epoch() + 1);
  }

  /** Returns a cursor that may stay with a deposed leader. */
  TopicCursor openCursor() {
    boolean followsDeposedLeader = random.nextBoolean();
    return new TopicCursor() {
      private View newestView = new View("", Map.of(), List.of());

      @Override
      public List<Entry> pollEntries(Map<Integer, TopicPosition> positions, Duration timeout)
          throws MissingPositionException {
        List<Entry> entries = new ArrayList<>();
        for (int index : positions.keySet()) {
          Partition partition = partitions.get(index);
          int start = (int) positions.get(index).offset();
          if (start < partition.startOffset) {
            throw new MissingPositionException(Map.of(index, (long) partition.startOffset));
          }
          if (start > partition.log.size()) {
            throw new MissingPositionException(Map.of(index, (long) partition.log.size()));
          }
          Leader leader = newestView.leaders().get(index);
          if (followsDeposedLeader
              && (leader == null || leader.brokerId() == faultyId)
              && start > deposedEnds.getOrDefault(index, start)) {
            outOfRangeCount++;
          }
          int end = Math.min(partition.getStableOffset(), start + random.nextInt(20));
          end = followsDeposedLeader ? Math.min(end, deposedEnds.getOrDefault(index, end)) : end;
          if (end <= start) {
            // A response without a fetch session lists the partitions that have no records too.
            entries.add(new Entry(index, start, TopicPosition.NO_EPOCH, -1, null, false, false));
          }
          for (int offset = start; offset < end; offset++) {
            LoggedRecord record = partition.log.get(offset);
            byte[] value =
                record.commitMillis == Long.MAX_VALUE || record.isCompacted
                    ? null
                    : ByteBuffer.allocate(4).putInt(record.id).array();
            entries.add(
                new Entry(
                    index, offset + 1L, 0, WRONG_TIMESTAMP, value, false, record.isCompacted));
          }
        }
        return entries;
      }

      @Override
      public void followLeaders(View view) {
        newestView = view;
      }
    };
  }

  private <T> CompletableFuture<T> answerRequest(Node broker, Supplier<T> answer) {
    if (broker.id() == silentId) {
      return time.supplyAfter(
          random.nextInt(100),
          () -> {
            throw new KafkaException("no answer");
          });
    }
    return time.supplyAfter(random.nextInt(10), answer)
        .thenCompose(value -> time.supplyAfter(random.nextInt(10), () -> value));
  }

  private LoggedRecord appendRecord(int index) {
    records.add(new LoggedRecord(records.size(), index));
    partitions.get(index).log.add(records.getLast());
    return records.getLast();
  }

  private void electLeader(Partition partition, int epoch) {
    partition.leader = new Leader(selectHealthyBroker(), epoch);
    updateView(partition.leader.brokerId());
  }

  private int selectHealthyBroker() {
    if (stoppedId != NO_BROKER) {
      return IntStream.range(0, BROKER_COUNT).filter(id -> id != faultyId && id != stoppedId).sum();
    }
    return faultyId == NO_BROKER
        ? random.nextInt(BROKER_COUNT)
        : (faultyId + random.nextInt(1, BROKER_COUNT)) % BROKER_COUNT;
  }

  private void updateView(int brokerId) {
    views[brokerId] = createCurrentView();
  }

  private View createCurrentView() {
    return new View(
        "topic-id",
        partitions.stream()
            .collect(Collectors.toMap(partitions::indexOf, partition -> partition.leader)),
        IntStream.range(0, BROKER_COUNT)
            .filter(id -> id != faultyId && id != stoppedId)
            .mapToObj(SimulatedKafka::createNode)
            .toList());
  }

  private static Node createNode(int id) {
    return new Node(id, "broker", id);
  }
}
