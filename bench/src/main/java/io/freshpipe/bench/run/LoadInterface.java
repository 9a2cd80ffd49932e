package io.freshpipe.bench.run;

/** The interface that carries a run's live events and decisions. */
public enum LoadInterface {
  JAVA,
  HTTP,
  /** Carries only the events. Decisions use the Java client. */
  KAFKA
}
