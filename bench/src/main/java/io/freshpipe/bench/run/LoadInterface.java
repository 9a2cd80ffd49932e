package io.freshpipe.bench.run;

/** The interface that carries a run's live events and decisions. */
public enum LoadInterface {
  JAVA,
  HTTP,
  /** HTTP to one sidecar for each producer and each decision client. */
  SIDECAR,
  /** Carries only the events. Decisions use the Java client. */
  KAFKA;

  public boolean usesHttp() {
    return this == HTTP || this == SIDECAR;
  }
}
