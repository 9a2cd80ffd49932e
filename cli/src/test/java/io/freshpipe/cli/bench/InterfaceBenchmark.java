package io.freshpipe.cli.bench;

import io.freshpipe.client.Consistency;
import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadStatus;
import io.freshpipe.client.WriteOptions;
import io.freshpipe.client.WriteResult;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Times the Java client and HTTP on small and large requests, one at a time, and then one key with
 * 12,000 events a second. It checks every status. See journal/interface-timings.md.
 *
 * <p>The argument is the URL of an empty cluster without TLS.
 */
final class InterfaceBenchmark {
  private static final String PIPELINE =
      """
      streams:
        payments:
          retention: 35d
          fields: {card: string, device: string, merchant: string, amount: long}
          keys: {card: card, device: device, merchant: merchant}
      views:
        card:
          version: 1
          entity: card
          features:
            count_1h: {stream: payments, function: count, window: 1h}
            spend_24h: {stream: payments, function: sum, value: amount, window: 24h}
            merchants_24h: {stream: payments, function: count_distinct, value: merchant, window: 24h}
            last_amount: {stream: payments, function: last, value: amount}
      """;
  private static final long CASE_NANOS = 3_000_000_000L;
  private static final int HOT_EVENTS_PER_MILLISECOND = 12;
  private static final int HOT_MILLIS = 15_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final String url;

  private InterfaceBenchmark(String url) {
    this.url = url;
  }

  public static void main(String[] arguments) throws Exception {
    InterfaceBenchmark benchmark = new InterfaceBenchmark(arguments[0]);
    benchmark.postRequest("/v1/pipeline", PIPELINE);
    Thread.sleep(5000);
    try (FreshpipeClient client = FreshpipeClient.builder().bootstrap(arguments[0]).connect()) {
      for (String pass : List.of("warm-up", "measured")) {
        System.out.println(pass);
        for (int size : List.of(10_000, 100, 1)) {
          benchmark.measureWrites(client, size);
        }
        for (int size : List.of(1000, 1)) {
          benchmark.measureReads(client, size);
        }
      }
      benchmark.measureHotKey(client);
    }
  }

  private void measureWrites(FreshpipeClient client, int size) throws Exception {
    measureCalls(
        "Java write " + size,
        () -> {
          List<Map<String, Object>> events = createEvents(size, this::sampleCard);
          return () ->
              writeEvents(client, events).get().stream().allMatch(WriteResult::isAcknowledged);
        });
    measureCalls(
        "HTTP write " + size,
        () -> {
          String body = formatArray(createEvents(size, this::sampleCard));
          return () ->
              countMatches(postRequest("/v1/streams/payments/events", body), "ACCEPTED") == size;
        });
  }

  private void measureReads(FreshpipeClient client, int size) throws Exception {
    measureCalls(
        "Java read " + size,
        () -> {
          List<KeyRead> reads =
              Stream.generate(() -> new KeyRead("card", sampleCard())).limit(size).toList();
          return () ->
              client.readBlocking(reads, ReadOptions.DEFAULT).getStatus() == ReadStatus.FRESH;
        });
    measureCalls(
        "HTTP read " + size,
        () -> {
          String reads =
              formatArray(
                  Stream.generate(() -> Map.<String, Object>of("view", "card", "key", sampleCard()))
                      .limit(size)
                      .toList());
          return () ->
              countMatches(
                      postRequest(
                          "/v1/context", "{\"consistency\":\"session\",\"reads\":" + reads + "}"),
                      "FRESH")
                  == size + 1;
        });
  }

  private void measureHotKey(FreshpipeClient client) throws Exception {
    List<KeyRead> reads = List.of(new KeyRead("card", "hot"));
    List<CompletableFuture<Long>> writeNanos = new ArrayList<>();
    List<CompletableFuture<Long>> readNanos = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (int millis = 0; millis < HOT_MILLIS; millis++) {
      long dueNanos = startNanos + millis * 1_000_000L;
      while (System.nanoTime() < dueNanos) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      writeNanos.add(
          writeEvents(client, createEvents(HOT_EVENTS_PER_MILLISECOND, () -> "hot"))
              .thenApply(
                  results ->
                      computeElapsedNanos(
                          dueNanos, results.stream().allMatch(WriteResult::isAcknowledged))));
      readNanos.add(
          client
              .read(reads, ReadOptions.DEFAULT)
              .thenApply(
                  context ->
                      computeElapsedNanos(dueNanos, context.getStatus() == ReadStatus.FRESH)));
    }
    printPercentiles("hot key write", writeNanos.stream().map(CompletableFuture::join).toList());
    printPercentiles("hot key read", readNanos.stream().map(CompletableFuture::join).toList());
    DecisionContext context =
        client.readBlocking(reads, ReadOptions.DEFAULT.withConsistency(Consistency.LATEST));
    System.out.printf(
        "hot key count: %s, expected %d%n",
        context.results().getFirst().features().getValue("count_1h"),
        HOT_EVENTS_PER_MILLISECOND * HOT_MILLIS);
  }

  /** Each call returns whether all of its statuses were as expected. */
  private static void measureCalls(String name, Supplier<Callable<Boolean>> createCall)
      throws Exception {
    List<Long> nanos = new ArrayList<>();
    for (long endNanos = System.nanoTime() + CASE_NANOS; System.nanoTime() < endNanos; ) {
      Callable<Boolean> call = createCall.get();
      long startNanos = System.nanoTime();
      nanos.add(computeElapsedNanos(startNanos, call.call()));
    }
    printPercentiles(name, nanos);
  }

  private static long computeElapsedNanos(long startNanos, boolean isSuccessful) {
    if (!isSuccessful) {
      throw new IllegalStateException("a write was not accepted, or a read was not fresh");
    }
    return System.nanoTime() - startNanos;
  }

  private static void printPercentiles(String name, List<Long> nanos) {
    double[] millis = nanos.stream().mapToDouble(value -> value / 1e6).toArray();
    Arrays.sort(millis);
    System.out.printf(
        "%s: p50 %.2f ms, p99 %.2f ms, %d requests%n",
        name, millis[millis.length / 2], millis[millis.length * 99 / 100], millis.length);
  }

  private static CompletableFuture<List<WriteResult>> writeEvents(
      FreshpipeClient client, List<Map<String, Object>> events) {
    return client.write(
        events.stream().map(event -> client.encode("payments", event)).toList(),
        WriteOptions.DEFAULT);
  }

  private List<Map<String, Object>> createEvents(int count, Supplier<String> card) {
    return Stream.generate(
            () ->
                Map.<String, Object>of(
                    "event_id", new UUID(random.nextLong(), random.nextLong()).toString(),
                    "event_time", System.currentTimeMillis(),
                    "card", card.get(),
                    "device", "d-" + random.nextInt(200_000),
                    "merchant", "m-" + random.nextInt(10_000),
                    "amount", random.nextLong(50_000)))
        .limit(count)
        .toList();
  }

  /** Ranks are log-uniform, so a few cards are far busier than the rest. */
  private String sampleCard() {
    return "c-" + (long) Math.pow(500_000, random.nextDouble());
  }

  /** No name or value needs escaping. */
  private static String formatArray(List<Map<String, Object>> objects) {
    return objects.stream()
        .map(
            object ->
                object.entrySet().stream()
                    .map(
                        entry ->
                            '"'
                                + entry.getKey()
                                + "\":"
                                + (entry.getValue() instanceof String text
                                    ? '"' + text + '"'
                                    : entry.getValue()))
                    .collect(Collectors.joining(",", "{", "}")))
        .collect(Collectors.joining(",", "[", "]"));
  }

  private static int countMatches(String text, String word) {
    return (text.length() - text.replace(word, "").length()) / word.length();
  }

  private String postRequest(String path, String body) throws IOException, InterruptedException {
    HttpResponse<String> response =
        http.send(
            HttpRequest.newBuilder(URI.create(url + path))
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new IOException(
          "POST " + path + " returned " + response.statusCode() + ": " + response.body());
    }
    return response.body();
  }
}
