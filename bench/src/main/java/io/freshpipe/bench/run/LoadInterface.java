package io.freshpipe.bench.run;

/** The interface that carries a run's live events and decisions. */
public enum LoadInterface {
  JAVA,
  HTTP
}
