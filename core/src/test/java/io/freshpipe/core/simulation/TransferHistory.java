package io.freshpipe.core.simulation;

import io.freshpipe.client.Features;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.protocol.catalog.Erasure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Checks answers against the transfers that producers sent and the erasures that the operator
 * requested. It does not use the log, which erasures and rekeys rewrite.
 */
final class TransferHistory {
  /** The error of cluster time while one clock is wrong. */
  private static final long CLOCK_TOLERANCE_MILLIS = 500;

  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private final List<Transfer> transfers = new ArrayList<>();
  private final Map<Long, ErasureRequest> requestsBySurrogate = new HashMap<>();
  private final Map<TransferKey, Boolean> finalErasedStates = new HashMap<>();
  private boolean isFinal;

  /** An event whose {@code amount} is its index. */
  static final class Transfer {
    final long amount;
    final long eventTime;
    final long sentMillis;
    final boolean isBackfill;
    final Map<String, String> keysByEntity;
    long acknowledgedNanos = Long.MAX_VALUE;

    private Transfer(
        long amount,
        long eventTime,
        long sentMillis,
        boolean isBackfill,
        Map<String, String> keysByEntity) {
      this.amount = amount;
      this.eventTime = eventTime;
      this.sentMillis = sentMillis;
      this.isBackfill = isBackfill;
      this.keysByEntity = keysByEntity;
    }

    @Override
    public String toString() {
      return "transfer %d %s (time %d, sent at %d, backfill %b, acknowledged at %d ms)"
          .formatted(
              amount,
              keysByEntity,
              eventTime,
              sentMillis,
              isBackfill,
              acknowledgedNanos / Timeline.MILLISECOND);
    }
  }

  /** It must reflect the writes and erasures that succeeded before {@code coveredNanos}. */
  record Answer(String entity, String key, Features features, long coveredNanos, int nodeId) {}

  private record TransferKey(long amount, String key) {}

  private static final class ErasureRequest {
    final String key;
    final long sentNanos;
    long confirmedNanos = Long.MAX_VALUE;

    ErasureRequest(String key, long sentNanos) {
      this.key = key;
      this.sentNanos = sentNanos;
    }
  }

  TransferHistory(SimulatedCluster cluster) {
    this.cluster = cluster;
    timeline = cluster.getTimeline();
  }

  List<Transfer> getTransfers() {
    return transfers;
  }

  Transfer addTransfer(long eventTime, boolean isBackfill, Map<String, String> keysByEntity) {
    transfers.add(
        new Transfer(
            transfers.size(), eventTime, timeline.getWallMillis(), isBackfill, keysByEntity));
    return transfers.getLast();
  }

  /** Returns the recorder for the success of {@code command}, which is sent now. */
  Runnable beginErasure(AdminCommand.Erase command) {
    ErasureRequest request = new ErasureRequest(command.key(), timeline.getNowNanos());
    requestsBySurrogate.put(command.surrogate(), request);
    return () -> request.confirmedNanos = timeline.getNowNanos();
  }

  /** Declares that all writes and erasures are complete, so that all later answers must agree. */
  void markFinal() {
    isFinal = true;
    Set<Long> surrogates =
        Set.copyOf(listCatalogErasures().stream().map(Erasure::surrogate).toList());
    requestsBySurrogate.forEach(
        (surrogate, request) -> {
          if (surrogates.contains(surrogate)) {
            request.confirmedNanos = Math.min(request.confirmedNanos, timeline.getNowNanos());
          } else if (request.confirmedNanos != Long.MAX_VALUE) {
            throw new InvariantViolation(
                "erasures are durable", "the catalog lacks an erasure of " + request.key);
          }
        });
  }

  /** Returns whether {@code key} has an erasure, and no transfer that may be later than it. */
  boolean isFullyErased(String key) {
    List<Erasure> erasures = listErasures(key);
    return !erasures.isEmpty()
        && transfers.stream()
            .filter(transfer -> transfer.keysByEntity.containsValue(key))
            .allMatch(transfer -> mustBeErased(transfer, erasures, Long.MAX_VALUE));
  }

  /** Lists the erasures of {@code key}, and the committed records that have it. */
  String describeKey(String key) {
    return describeErasures(listErasures(key))
        + describeRecords(record -> record.values().contains(key));
  }

  private String describeRecords(Predicate<TrueRecord> filter) {
    return IntStream.range(0, cluster.getNewestMetadata().getPartitionCount())
        .boxed()
        .flatMap(
            partition ->
                cluster.getObserver().getRecords(partition).stream()
                    .filter(filter)
                    .map(record -> "\n  partition " + partition + ": " + record))
        .collect(Collectors.joining());
  }

  void checkAnswer(Answer answer) {
    List<Transfer> listed = resolveAmounts(answer, "amounts");
    Set<Transfer> listedSet = Set.copyOf(listed);
    if (listedSet.size() != listed.size()
        || !Objects.equals(answer.features().getValue("count"), (long) listed.size())) {
      throw new InvariantViolation("a transfer counts once", answer.toString());
    }
    List<Erasure> erasures = listErasures(answer.key());
    for (Transfer transfer : transfers) {
      if (answer.key().equals(transfer.keysByEntity.get(answer.entity()))) {
        boolean isMissing = !listedSet.contains(transfer);
        if (!isMissing || transfer.acknowledgedNanos < answer.coveredNanos()) {
          checkErasedState(answer, transfer, answer.key(), erasures, isMissing);
        }
      }
    }
    checkOrder(answer, listed);
    if (!answer.entity().equals("account")) {
      checkAccounts(answer, listed);
    }
  }

  private List<Transfer> resolveAmounts(Answer answer, String feature) {
    List<Transfer> listed = new ArrayList<>();
    for (Object amount : (List<?>) answer.features().getValue(feature)) {
      listed.add(transfers.get(((Long) amount).intValue()));
      if (!answer.key().equals(listed.getLast().keysByEntity.get(answer.entity()))) {
        throw new InvariantViolation(
            "a key has only its own transfers", listed.getLast() + " is in " + answer);
      }
    }
    return listed;
  }

  /** The order of a future-dated event depends on its arrival, so it is not checked. */
  private static void checkOrder(Answer answer, List<Transfer> listed) {
    long previousTime = Long.MAX_VALUE;
    for (Transfer transfer : listed) {
      if (transfer.eventTime < transfer.sentMillis - CLOCK_TOLERANCE_MILLIS) {
        if (transfer.eventTime > previousTime) {
          throw new InvariantViolation(
              "transfers are ordered by time", transfer + " is misplaced in " + answer);
        }
        previousTime = transfer.eventTime;
      }
    }
  }

  /** Checks the account field under another entity, where an erasure leaves its surrogate. */
  private void checkAccounts(Answer answer, List<Transfer> listed) {
    List<?> values = (List<?>) answer.features().getValue("accounts");
    // A backfill row's rank depends on the feature's other inputs, so `amounts` can differ in
    // order.
    List<Transfer> sources = resolveAmounts(answer, "account_amounts");
    List<String> incompleteNames = answer.features().getIncompleteFeatures();
    long accountCount = (Long) answer.features().getValue("account_count");
    // Until the batch ends, a key and its surrogate count as one value.
    long originalCount =
        sources.stream().map(transfer -> transfer.keysByEntity.get("account")).distinct().count();
    if (values.size() != sources.size()
        || sources.size()
            != listed.stream().filter(each -> each.keysByEntity.containsKey("account")).count()
        || (isFinal && !incompleteNames.isEmpty())
        || accountCount < (isFinal ? values.stream().distinct().count() : originalCount)
        || (incompleteNames.isEmpty() && accountCount > values.stream().distinct().count())) {
      throw new InvariantViolation(
          "other entities keep erased transfers",
          answer + " has " + sources + " with " + describeErasures(listCatalogErasures()));
    }
    Map<String, List<Erasure>> erasuresByAccount = new HashMap<>();
    for (int index = 0; index < values.size(); index++) {
      Object value = values.get(index);
      Transfer transfer = sources.get(index);
      String account = transfer.keysByEntity.get("account");
      List<Erasure> erasures = erasuresByAccount.computeIfAbsent(account, this::listErasures);
      boolean isMasked = !value.equals(account);
      if (isMasked && erasures.stream().map(Erasure::formatSurrogate).noneMatch(value::equals)) {
        throw new InvariantViolation(
            "a field has its key or surrogate", transfer + " has " + value + " in " + answer);
      }
      // Until the batch, a feature that is marked as incomplete may mask later events too.
      if (!isMasked || !incompleteNames.contains("accounts")) {
        checkErasedState(answer, transfer, account, erasures, isMasked);
      }
    }
  }

  private void checkErasedState(
      Answer answer, Transfer transfer, String key, List<Erasure> erasures, boolean isErased) {
    String invariant = null;
    if (isErased && !mayBeErased(transfer, erasures)) {
      invariant = "only an erasure removes a transfer";
    } else if (!isErased && mustBeErased(transfer, erasures, answer.coveredNanos())) {
      invariant = "an erased key is not served";
    } else if (isFinal
        && finalErasedStates.computeIfAbsent(new TransferKey(transfer.amount, key), _ -> isErased)
            != isErased) {
      invariant = "replicas and entities agree after the batch";
    }
    if (invariant != null) {
      throw new InvariantViolation(
          invariant,
          "%s is %s as %s at %d ms, with %s, in %s, after%s"
              .formatted(
                  transfer,
                  isErased ? "erased" : "served",
                  key,
                  timeline.getNowNanos() / Timeline.MILLISECOND,
                  describeErasures(erasures),
                  answer,
                  describeRecords(record -> record.eventId().equals("t-" + transfer.amount))));
    }
  }

  private String describeErasures(List<Erasure> erasures) {
    return erasures.stream()
            .map(
                erasure ->
                    "erasure %d of %s at %d"
                        .formatted(
                            erasure.id(),
                            requestsBySurrogate.get(erasure.surrogate()).key,
                            erasure.timeMillis()))
            .toList()
        + " and "
        + cluster.getNewestMetadata().catalog().getErasures().progress();
  }

  private static boolean mayBeErased(Transfer transfer, List<Erasure> erasures) {
    long earliestTime = Math.min(transfer.eventTime, transfer.sentMillis - CLOCK_TOLERANCE_MILLIS);
    return erasures.stream().anyMatch(erasure -> earliestTime <= erasure.timeMillis());
  }

  private boolean mustBeErased(Transfer transfer, List<Erasure> erasures, long coveredNanos) {
    return erasures.stream()
        .anyMatch(
            erasure -> {
              ErasureRequest request = requestsBySurrogate.get(erasure.surrogate());
              return request.confirmedNanos < coveredNanos
                  && (transfer.eventTime <= erasure.timeMillis()
                      || transfer.acknowledgedNanos < request.sentNanos);
            });
  }

  private List<Erasure> listErasures(String key) {
    return listCatalogErasures().stream()
        .filter(erasure -> requestsBySurrogate.get(erasure.surrogate()).key.equals(key))
        .toList();
  }

  private List<Erasure> listCatalogErasures() {
    return cluster.getNewestMetadata().catalog().getErasures().entries();
  }
}
