package io.freshpipe.core.simulation;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Runs a range of seeds on all cores, in ascending order. With a single seed, it prints that run's
 * faults too.
 *
 * <p>The system property {@code scenario} gives every seed that {@link Scenario}, and {@code
 * maxFailures} ends it after that many failures.
 */
public final class SimulationRunner {
  private static final int MAX_FAILURE_COUNT = Integer.getInteger("maxFailures", 20);
  private static final String SCENARIO = System.getProperty("scenario");

  private final AtomicInteger failureCount = new AtomicInteger();
  private final LongAdder passCount = new LongAdder();
  private final LongAdder acknowledgmentCount = new LongAdder();
  private final LongAdder answerCount = new LongAdder();
  private final LongAdder positionCount = new LongAdder();

  private SimulationRunner() {}

  /**
   * Takes the first seed, the number of seeds and an optional step. Exits with 1 if any seed fails.
   * With {@code scale}, a node count and an optional load percentage, it runs {@link
   * ScaleSimulation}.
   */
  public static void main(String[] arguments) {
    if (arguments[0].equals("scale")) {
      int nodeCount = Integer.parseInt(arguments[1]);
      int loadPercent =
          arguments.length > 2
              ? Integer.parseInt(arguments[2])
              : Math.clamp(1000 / nodeCount, 1, 100);
      System.out.println(ScaleSimulation.runCluster(nodeCount, loadPercent, System.out::println));
      return;
    }
    long firstSeed = Long.parseLong(arguments[0]);
    long seedCount = Long.parseLong(arguments[1]);
    if (seedCount == 1) {
      System.out.println(
          Simulation.runScenario(selectScenario(firstSeed), firstSeed, System.out::println));
      return;
    }
    SimulationRunner runner = new SimulationRunner();
    long seedStep = arguments.length > 2 ? Long.parseLong(arguments[2]) : 1;
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(_ -> runner.runSeeds(nextSeed, firstSeed + seedCount * seedStep, seedStep));
    System.out.println(
        "checked "
            + runner.acknowledgmentCount
            + " acknowledgments and "
            + runner.answerCount
            + " answers, of which "
            + runner.positionCount
            + " precede a write");
    System.out.println(runner.passCount + " passed, " + runner.failureCount + " failed");
    System.exit(runner.failureCount.get() == 0 ? 0 : 1);
  }

  private static Scenario selectScenario(long seed) {
    return SCENARIO == null ? Scenario.selectForSeed(seed) : Scenario.valueOf(SCENARIO);
  }

  private void runSeeds(AtomicLong nextSeed, long endSeed, long seedStep) {
    for (long seed = nextSeed.getAndAdd(seedStep);
        seed < endSeed && failureCount.get() < MAX_FAILURE_COUNT;
        seed = nextSeed.getAndAdd(seedStep)) {
      Scenario scenario = selectScenario(seed);
      try {
        Simulation.Summary summary = Simulation.runScenario(scenario, seed, _ -> {});
        passCount.increment();
        acknowledgmentCount.add(summary.acknowledgmentCount());
        answerCount.add(summary.answerCount());
        positionCount.add(summary.positionCount());
      } catch (RuntimeException | AssertionError e) {
        failureCount.incrementAndGet();
        System.out.println("seed " + seed + " (" + scenario + "): " + e);
      }
    }
  }
}
