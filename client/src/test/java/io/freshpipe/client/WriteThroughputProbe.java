package io.freshpipe.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;

/**
 * Measures one client's write rate against a {@link LoopbackNode}, from one thread, with two keys
 * an event.
 */
public final class WriteThroughputProbe {
  private static final int EVENT_COUNT = 1_000_000;

  private WriteThroughputProbe() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    try (LoopbackNode node = new LoopbackNode();
        FreshpipeClient client =
            FreshpipeClient.builder()
                .bootstrap(node.getAddress())
                .authToken(LoopbackNode.TOKEN)
                .connect()) {
      EventBuilder builder = client.newEventBuilder("payments");
      IntFunction<EncodedEvent> typedEvents =
          i ->
              builder
                  .begin("e" + i, Fixtures.CLUSTER_TIME)
                  .setString(0, "c-" + i)
                  .setLong(1, i)
                  .setLong(2, 1250)
                  .build();
      IntFunction<EncodedEvent> mapEvents =
          i ->
              client.encode(
                  "payments",
                  Fixtures.createEvent(
                      "e" + i, "card_id", "c-" + i, "device_id", i, "amount", 1250));
      for (int run = 0; run < 3; run++) {
        for (int batchSize : new int[] {1, 100}) {
          measureRate("typed", client, batchSize, typedEvents);
          measureRate("map", client, batchSize, mapEvents);
        }
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The latch awaits every future.
  private static void measureRate(
      String label, FreshpipeClient client, int batchSize, IntFunction<EncodedEvent> events)
      throws InterruptedException {
    CountDownLatch remaining = new CountDownLatch(EVENT_COUNT / batchSize);
    AtomicLong acceptedCount = new AtomicLong();
    long startNanos = System.nanoTime();
    for (int start = 0; start < EVENT_COUNT; start += batchSize) {
      List<EncodedEvent> batch = new ArrayList<>(batchSize);
      for (int i = start; i < start + batchSize; i++) {
        batch.add(events.apply(i));
      }
      client
          .write(batch)
          .whenComplete(
              (results, error) -> {
                if (error == null && results.stream().allMatch(WriteResult::isAcknowledged)) {
                  acceptedCount.addAndGet(batchSize);
                }
                remaining.countDown();
              });
    }
    remaining.await();
    System.out.printf(
        "%s, %d a call: %d of %d accepted, %.0f events/s%n",
        label,
        batchSize,
        acceptedCount.get(),
        EVENT_COUNT,
        acceptedCount.get() * 1e9 / (System.nanoTime() - startNanos));
  }
}
