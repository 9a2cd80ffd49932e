import io.freshpipe.client.DecisionContext;
import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.client.ReadStatus;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Open-loop decisions with {@code write} for decision_overload.py. The arguments are a node's URL
 * and the client count. Each line of standard input is a phase: the timeout in milliseconds, the
 * retries of a failed decision, and the rate of each second. The reply counts each second's
 * decisions by outcome.
 */
public final class DecisionLoad {
  private static final long SECOND = 1_000_000_000;
  private static final long DEADLINE_NANOS = SECOND / 10;
  private static final long TICK_NANOS = SECOND / 2000;
  private static final List<KeyRead> READS =
      Stream.of("card_activity", "device_activity", "merchant_activity")
          .map(KeyRead::ofEvent)
          .toList();

  /** A decision is timely if it is fresh and acknowledged 100 ms after it was due. */
  private enum Outcome {
    TIMELY,
    LATE,
    SHED_BY_CLIENT,
    SHED_BY_NODE
  }

  private final SplittableRandom random = new SplittableRandom();
  private final Semaphore endedDecisions = new Semaphore(0);
  private final List<FreshpipeClient> clients;
  private final ReadOptions options;
  private final int maxRetryCount;
  private final int[] rates;
  private final List<AtomicIntegerArray> countsBySecond;
  private final long startNanos = System.nanoTime();

  private DecisionLoad(List<FreshpipeClient> clients, int[] phase) {
    this.clients = clients;
    options = ReadOptions.DEFAULT.withTimeout(Duration.ofMillis(phase[0]));
    maxRetryCount = phase[1];
    rates = Arrays.copyOfRange(phase, 2, phase.length);
    countsBySecond =
        Stream.generate(() -> new AtomicIntegerArray(Outcome.values().length))
            .limit(rates.length)
            .toList();
  }

  public static void main(String[] arguments) throws InterruptedException {
    List<FreshpipeClient> clients =
        Stream.generate(() -> FreshpipeClient.builder().bootstrap(arguments[0]).connect())
            .limit(Integer.parseInt(arguments[1]))
            .toList();
    for (Scanner input = new Scanner(System.in); input.hasNextLine(); ) {
      int[] phase = Stream.of(input.nextLine().split(" ")).mapToInt(Integer::parseInt).toArray();
      System.out.println(new DecisionLoad(clients, phase).runPhase());
    }
  }

  private List<AtomicIntegerArray> runPhase() throws InterruptedException {
    int decisionCount = 0;
    for (long dueNanos = 0; dueNanos < rates.length * SECOND; decisionCount++) {
      while (System.nanoTime() - startNanos < dueNanos) {
        LockSupport.parkNanos(TICK_NANOS);
      }
      FreshpipeClient client = clients.get(random.nextInt(clients.size()));
      sendDecision(client, client.encode("payments", createPayment()), dueNanos, 0);
      dueNanos += (long) (random.nextExponential() * SECOND / rates[(int) (dueNanos / SECOND)]);
    }
    endedDecisions.acquire(decisionCount);
    return countsBySecond;
  }

  /** A few merchants get most of the payments. */
  private Map<String, Object> createPayment() {
    return Map.of(
        "event_id", Long.toHexString(random.nextLong()),
        "event_time", System.currentTimeMillis(),
        "card_id", "c-" + random.nextInt(1_200_000),
        "device_id", "d-" + random.nextInt(600_000),
        "merchant_id", "m-" + (int) (30_000 * Math.pow(random.nextDouble(), 5)),
        "amount_minor", random.nextLong(200_000));
  }

  private void sendDecision(
      FreshpipeClient client, EncodedEvent event, long dueNanos, int retryCount) {
    var future =
        retryCount == 0
            ? client.decide(event, READS, options)
            : client.retryDecision(event, READS, options);
    future.thenAccept(
        decision -> {
          if (!isSuccess(decision) && retryCount < maxRetryCount) {
            sendDecision(client, event, dueNanos, retryCount + 1);
          } else {
            Outcome outcome = classifyDecision(decision, System.nanoTime() - startNanos - dueNanos);
            countsBySecond.get((int) (dueNanos / SECOND)).incrementAndGet(outcome.ordinal());
            endedDecisions.release();
          }
        });
  }

  private static boolean isSuccess(DecisionContext decision) {
    return decision.getStatus() == ReadStatus.FRESH && decision.write().isAcknowledged();
  }

  private static Outcome classifyDecision(DecisionContext decision, long latencyNanos) {
    if (isSuccess(decision) && latencyNanos <= DEADLINE_NANOS) {
      return Outcome.TIMELY;
    }
    return switch (decision.trace().shedding()) {
      case null -> Outcome.LATE;
      case NODE -> Outcome.SHED_BY_NODE;
      case CLIENT_QUEUE, CLIENT_LIMIT -> Outcome.SHED_BY_CLIENT;
    };
  }
}
