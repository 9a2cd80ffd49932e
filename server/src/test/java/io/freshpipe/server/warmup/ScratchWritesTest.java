package io.freshpipe.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshpipe.core.base.runtime.NodeClock;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.server.process.SystemClock;
import io.freshpipe.server.security.NodeSecurity;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class ScratchWritesTest {
  static final Catalog CATALOG =
      PipelineCompiler.apply(
              Catalog.EMPTY,
              """
              tables:
                merchants: {key: merchant_id, fields: {merchant_id: string, category: string}}
              streams:
                payments:
                  fields: {card_id: string, merchant_id: string, amount: long, score: double, approved: boolean, category: string}
                  keys: {card: card_id}
                  retention: 1d
                  event_id_field: payment_id
                  sources: [gateway]
                  lookups:
                    category: {table: merchants, key: merchant_id, field: category}
                logins:
                  fields: {user_id: long}
                  keys: {user: user_id}
                  retention: 1d
                  topic: {cluster: main, name: logins}
              views:
                card:
                  entity: card
                  version: 1
                  features:
                    spend: {stream: payments, function: sum, value: amount, where: approved, window: 1h}
                card_category:
                  entity: card
                  version: 1
                  group_by: [category]
                  features:
                    top_score: {stream: payments, function: max, value: score, window: 1h}
              """,
              0)
          .catalog();

  @Test
  void writesAndDecisionsAreStoredWithoutTopicsOrSources() {
    try (ScratchWrites writes = createWrites(new SystemClock(), CATALOG)) {
      writes.startCluster();

      sendRequestsUntil(writes, () -> writes.getSuccessCount() >= 200);
      assertThat(hasScratchThread()).isTrue();
    }
    await().until(() -> !hasScratchThread());
  }

  @Test
  void writesWithLongEventIdsAreStored() {
    String yaml =
        "streams: {logins: {fields: {id: long}, keys: {login: id}, event_id_field: id, retention: 1d}}";
    Catalog catalog = PipelineCompiler.apply(Catalog.EMPTY, yaml, 0).catalog();
    try (ScratchWrites writes = createWrites(new SystemClock(), catalog)) {
      writes.startCluster();

      sendRequestsUntil(writes, () -> writes.getSuccessCount() >= 3000);
    }
  }

  @Test
  void failureOfAScratchNodeEndsOnlyItsCluster() {
    NodeClock failingClock =
        new NodeClock() {
          @Override
          public long getMonotonicNanos() {
            return System.nanoTime();
          }

          @Override
          public long getWallMillis() {
            return System.currentTimeMillis();
          }

          @Override
          public long getThreadAwakeNanos() {
            throw new IllegalStateException("injected");
          }
        };
    try (ScratchWrites writes = createWrites(failingClock, CATALOG)) {
      writes.startCluster();
      assertThat(hasScratchThread()).isTrue();

      sendRequestsUntil(writes, () -> !hasScratchThread());
    }
  }

  private static ScratchWrites createWrites(NodeClock clock, Catalog catalog) {
    return new ScratchWrites("127.0.0.1", "127.0.0.1", NodeSecurity.NONE, clock, () -> catalog);
  }

  private static void sendRequestsUntil(ScratchWrites writes, BooleanSupplier condition) {
    await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(1))
        .atMost(Duration.ofSeconds(60))
        .until(
            () -> {
              writes.sendRequests();
              return condition.getAsBoolean();
            });
  }

  static boolean hasScratchThread() {
    return Thread.getAllStackTraces().keySet().stream()
        .anyMatch(thread -> thread.getName().startsWith("scratch"));
  }
}
