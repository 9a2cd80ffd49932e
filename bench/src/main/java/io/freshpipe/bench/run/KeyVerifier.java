package io.freshpipe.bench.run;

import io.freshpipe.bench.check.Answer;
import io.freshpipe.bench.check.HistoryChecker;
import io.freshpipe.bench.check.Violation;
import io.freshpipe.bench.workload.ViewModel;
import io.freshpipe.client.Consistency;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Reads chosen keys with {@code latest} consistency, and hands the answers to the checker. */
final class KeyVerifier {
  private static final ReadOptions READ_OPTIONS =
      ReadOptions.DEFAULT.withConsistency(Consistency.LATEST).withTimeout(Duration.ofSeconds(5));
  private static final long RETRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);
  private static final int BATCH_SIZE = 250;
  private static final int MAX_PENDING_BATCH_COUNT = 16;

  private final RunContext context;
  private final FreshpipeClient client;
  private final ViewModel view;
  private final int version;
  private final BiConsumer<HistoryChecker, Answer> check;
  private final Semaphore permits = new Semaphore(MAX_PENDING_BATCH_COUNT);
  private final long startNanos;
  private volatile boolean failed;

  KeyVerifier(
      RunContext context,
      FreshpipeClient client,
      ViewModel view,
      int version,
      BiConsumer<HistoryChecker, Answer> check) {
    this.context = context;
    this.client = client;
    this.view = view;
    this.version = version;
    this.check = check;
    startNanos = context.clock().getNanos();
  }

  /**
   * Returns when every key has an answer. A key that stays refused is a violation, and ends the
   * reads.
   */
  void verifyKeys(IntStream keyIndexes) throws InterruptedException {
    // Only decisions, which name a group, read and check such a view.
    if (view.spec().hasGroups()) {
      return;
    }
    Iterator<List<Integer>> batches =
        keyIndexes.boxed().gather(Gatherers.windowFixed(BATCH_SIZE)).iterator();
    while (batches.hasNext() && !failed) {
      permits.acquire();
      readBatch(batches.next(), context.clock().getNanos() + RETRY_TIMEOUT_NANOS);
    }
    permits.acquire(MAX_PENDING_BATCH_COUNT);
    permits.release(MAX_PENDING_BATCH_COUNT);
  }

  private void readBatch(List<Integer> keyIndexes, long deadlineNanos) {
    long sentNanos = context.clock().getNanos();
    List<ReadRequest> requests =
        keyIndexes.stream()
            .map(
                key ->
                    new ReadRequest(
                        context.getObserverIndex(),
                        view,
                        key,
                        sentNanos,
                        context.options().isLatestComplete()))
            .toList();
    context
        .tasks()
        .handleResult(
            client.read(
                requests.stream().map(request -> request.toKeyRead(version)).toList(),
                READ_OPTIONS),
            decision -> handleResults(requests, decision.results(), deadlineNanos));
  }

  private void handleResults(
      List<ReadRequest> requests, List<ReadResult> results, long deadlineNanos) {
    long receivedNanos = context.clock().getNanos();
    List<Integer> refusedKeys = new ArrayList<>();
    String error = "";
    for (int index = 0; index < results.size(); index++) {
      ReadResult result = results.get(index);
      if (requests.get(index).coversInstant(result, startNanos)) {
        context.recorder().checkResult(requests.get(index), result, receivedNanos, check);
      } else {
        refusedKeys.add(requests.get(index).keyIndex());
        error =
            view.name() + " version " + version + ", key " + result.key() + ": " + result.error();
      }
    }
    if (refusedKeys.isEmpty()) {
      permits.release();
    } else if (receivedNanos < deadlineNanos) {
      RETRY_EXECUTOR.execute(() -> readBatch(refusedKeys, deadlineNanos));
    } else {
      failed = true;
      context.recorder().reportViolation(new Violation(Violation.Kind.UNREADABLE, error));
      permits.release();
    }
  }
}
