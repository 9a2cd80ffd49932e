package io.freshpipe.core.simulation;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;

/** Runs a range of seeds on all cores. With a single seed, it prints that run's faults too. */
public final class SimulationRunner {
  private static final int MAX_FAILURE_COUNT = 20;

  private SimulationRunner() {}

  /** Takes the first seed and the number of seeds. Exits with 1 if any seed fails. */
  public static void main(String[] arguments) {
    long firstSeed = Long.parseLong(arguments[0]);
    long seedCount = Long.parseLong(arguments[1]);
    if (seedCount == 1) {
      System.out.println(Simulation.runSeed(firstSeed, System.out::println));
      return;
    }
    AtomicInteger failureCount = new AtomicInteger();
    LongAdder passCount = new LongAdder();
    LongAdder acknowledgmentCount = new LongAdder();
    LongAdder answerCount = new LongAdder();
    long seedStep = arguments.length > 2 ? Long.parseLong(arguments[2]) : 1;
    LongStream.range(0, seedCount)
        .map(i -> firstSeed + i * seedStep)
        .parallel()
        .filter(_ -> failureCount.get() < MAX_FAILURE_COUNT)
        .forEach(
            seed -> {
              try {
                Simulation.Summary summary = Simulation.runSeed(seed, _ -> {});
                passCount.increment();
                acknowledgmentCount.add(summary.acknowledgmentCount());
                answerCount.add(summary.answerCount());
              } catch (RuntimeException | InvariantViolation e) {
                failureCount.incrementAndGet();
                System.out.println("seed " + seed + ": " + e);
              }
            });
    System.out.println(
        "checked " + acknowledgmentCount + " acknowledgments and " + answerCount + " answers");
    System.out.println(passCount + " passed, " + failureCount + " failed");
    System.exit(failureCount.get() == 0 ? 0 : 1);
  }
}
