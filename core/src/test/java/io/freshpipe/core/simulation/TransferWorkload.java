package io.freshpipe.core.simulation;

import static io.freshpipe.core.simulation.Timeline.MILLISECOND;
import static io.freshpipe.core.simulation.Timeline.SECOND;

import io.freshpipe.client.Consistency;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.OnStale;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import io.freshpipe.client.routing.RoutingCore;
import io.freshpipe.core.simulation.TransferHistory.Transfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Producers and scorers of the stream whose keys the {@link Operator} erases and adds to. */
final class TransferWorkload {
  private static final int ACTIVE_KEY_COUNT = 3;

  /** A `last_n` feature must list all transfers of a key. */
  private static final int MAX_TRANSFER_COUNT = 1000;

  /** With the write timeout, this stays within the 2 minutes of the promise. */
  private static final long MAX_RESTAMP_AGE_MILLIS = 80_000;

  private static final WriteOptions WRITE_OPTIONS =
      WriteOptions.DEFAULT.withTimeout(Duration.ofSeconds(5));

  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private final RandomGenerator random;
  private final List<SimulatedClient> clients;
  private final ClientHistory clientHistory;
  private final TransferHistory history;
  private final List<KeyRead> allReads = new ArrayList<>();
  private final Map<String, List<String>> activeKeysByEntity = new TreeMap<>();
  private int pendingWriteCount;

  TransferWorkload(
      SimulatedCluster cluster, List<SimulatedClient> clients, ClientHistory clientHistory) {
    this.clientHistory = clientHistory;
    this.cluster = cluster;
    this.clients = clients;
    timeline = cluster.getTimeline();
    random = cluster.getRandom();
    history = new TransferHistory(cluster);
    for (String entity : SimulatedPipeline.TRANSFER_ENTITIES) {
      List<String> keys = new ArrayList<>();
      while (keys.size() < ACTIVE_KEY_COUNT) {
        keys.add(createKey(entity));
      }
      activeKeysByEntity.put(entity, keys);
    }
  }

  TransferHistory getHistory() {
    return history;
  }

  /** Returns a read of every key that was ever active. Each view has the name of its entity. */
  List<KeyRead> getAllReads() {
    return allReads;
  }

  boolean hasPendingWrites() {
    return pendingWriteCount > 0;
  }

  /** Returns an active key, which half of the time gets no further transfers. */
  String pickKeyToErase(String entity) {
    List<String> keys = activeKeysByEntity.get(entity);
    int index = random.nextInt(keys.size());
    return random.nextBoolean() ? keys.get(index) : keys.set(index, createKey(entity));
  }

  /** Every transfer has a device. Those are never erased, so a rekey can copy every transfer. */
  void writeNewTransfer() {
    if (history.getTransfers().size() == MAX_TRANSFER_COUNT) {
      return;
    }
    Map<String, String> keysByEntity = new TreeMap<>();
    activeKeysByEntity.forEach(
        (entity, keys) -> {
          if (entity.equals("device") || random.nextInt(6) > 0) {
            keysByEntity.put(entity, cluster.pickOne(keys));
          }
        });
    long lagMillis =
        switch (random.nextInt(6)) {
          case 0 -> -random.nextLong(200_000);
          case 1, 2 -> random.nextLong(600_000);
          default -> 0;
        };
    writeUntilAcknowledged(
        history.addTransfer(
            timeline.getWallMillis() - lagMillis,
            lagMillis >= 0 && random.nextInt(3) == 0,
            keysByEntity));
  }

  /** Resends an acknowledged transfer, as a live event with a new time or with its own. */
  void resendTransfer() {
    if (history.getTransfers().isEmpty()) {
      return;
    }
    Transfer transfer = cluster.pickOne(history.getTransfers());
    if (transfer.acknowledgedNanos == Long.MAX_VALUE) {
      return;
    }
    long nowMillis = timeline.getWallMillis();
    if (!transfer.isBackfill
        && nowMillis - transfer.sentMillis < MAX_RESTAMP_AGE_MILLIS
        && random.nextBoolean()) {
      writeTransfer(transfer, nowMillis, false, _ -> {});
    } else {
      writeTransfer(
          transfer,
          transfer.eventTime,
          transfer.eventTime <= nowMillis && random.nextBoolean(),
          _ -> {});
    }
  }

  void readRandomKey() {
    KeyRead read = cluster.pickOne(allReads);
    if (random.nextInt(3) == 0) {
      probeReplicas(read);
    } else {
      readKey(read, random.nextBoolean(), _ -> {});
    }
  }

  void readKey(KeyRead read, boolean isLatest, Consumer<ReadResult> onResult) {
    SimulatedClient client = cluster.pickOne(clients);
    long sentNanos = timeline.getNowNanos();
    ReadOptions options =
        ReadOptions.DEFAULT
            .withConsistency(isLatest ? Consistency.LATEST : Consistency.SESSION)
            .withOnStale(OnStale.MARK);
    Consumer<DecisionContext> callback =
        decision -> {
          clientHistory.recordSessionReset(client.getId(), decision);
          ReadResult result = decision.results().getFirst();
          if (result.status() != ReadStatus.REFUSED) {
            long boundNanos = result.stalenessBoundMillis().orElseThrow() * MILLISECOND;
            long coveredNanos =
                Math.max(timeline.getNowNanos() - boundNanos, isLatest ? sentNanos : 0);
            history.checkAnswer(
                new TransferHistory.Answer(
                    read.view(), read.key(), result.features(), coveredNanos, result.nodeId()));
          }
          onResult.accept(result);
        };
    client.runOnLoop(() -> client.getCore().read(List.of(read), options, callback));
  }

  void probeReplicas(KeyRead read) {
    long sentNanos = timeline.getNowNanos();
    ReplicaProbe.readAllReplicas(
        cluster,
        read,
        (nodeId, _, context, features) -> {
          SimulatedProcess process = cluster.findProcess(nodeId);
          // The duty cycle that answers can also be the first to apply an erasure.
          cluster.getObserver().observeMetadata(process);
          // A client's bound also covers the node's suspensions since the proof.
          long boundNanos = process.getClock().computeTrueAgeNanos(context.boundNanos());
          history.checkAnswer(
              new TransferHistory.Answer(
                  read.view(), read.key(), features, sentNanos - boundNanos, nodeId));
        });
  }

  /** No key is a substring of another, so that files can be searched for it. */
  private String createKey(String entity) {
    allReads.add(new KeyRead(entity, "%s-%04d-key".formatted(entity, allReads.size())));
    return allReads.getLast().key();
  }

  private void writeUntilAcknowledged(Transfer transfer) {
    writeTransfer(
        transfer,
        transfer.eventTime,
        transfer.isBackfill,
        result -> {
          if (result.isAcknowledged()) {
            transfer.acknowledgedNanos = timeline.getNowNanos();
            return;
          }
          pendingWriteCount++;
          timeline.schedule(
              SECOND,
              () -> {
                pendingWriteCount--;
                writeUntilAcknowledged(transfer);
              });
        });
  }

  private void writeTransfer(
      Transfer transfer, long eventTime, boolean isBackfill, Consumer<WriteResult> onResult) {
    Map<String, Object> event = new HashMap<>(transfer.keysByEntity);
    event.put("event_id", "t-" + transfer.amount);
    event.put("event_time", eventTime);
    event.put("amount", transfer.amount);
    SimulatedClient client = cluster.pickOne(clients);
    RoutingCore core = client.getCore();
    OptionalLong importStart =
        isBackfill ? OptionalLong.of(timeline.getWallMillis()) : OptionalLong.empty();
    List<EncodedEvent> events =
        List.of(core.getEncoder().encode(SimulatedPipeline.TRANSFERS, event, importStart));
    Consumer<List<WriteResult>> callback =
        results -> {
          pendingWriteCount--;
          if (results.getFirst().status() == WriteStatus.REJECTED) {
            throw new InvariantViolation("a valid event is accepted", transfer + ": " + results);
          }
          onResult.accept(results.getFirst());
        };
    pendingWriteCount++;
    client.runOnLoop(
        isBackfill
            ? () -> core.writeBackfill(events, WRITE_OPTIONS, callback)
            : () -> core.write(events, WRITE_OPTIONS, callback));
  }
}
