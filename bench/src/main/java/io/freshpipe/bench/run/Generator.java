package io.freshpipe.bench.run;

/**
 * One of a run's {@code count} generator processes. The first {@code writerCount} divide the keys,
 * and send the events. Each other one shares the decisions of a writer.
 */
public record Generator(int index, int count, int writerCount) {
  public static final Generator SINGLE = new Generator(0, 1, 1);

  /** Returns the index of the writer whose keys this generator reads. */
  public int getWriterIndex() {
    return index % writerCount;
  }

  boolean isWriter() {
    return index < writerCount;
  }

  /** Returns this generator's share of the decisions for its writer's keys. */
  public double getDecisionShare() {
    return (double) writerCount / count;
  }
}
