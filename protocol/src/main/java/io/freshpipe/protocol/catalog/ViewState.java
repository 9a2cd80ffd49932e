package io.freshpipe.protocol.catalog;

/** The cluster-wide state of a view version. */
public enum ViewState {
  REPLAYING,
  PAUSED,
  READY,
  FAILED
}
