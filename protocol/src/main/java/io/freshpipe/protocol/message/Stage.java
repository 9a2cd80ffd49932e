package io.freshpipe.protocol.message;

/** The stages of a replica, in data order. */
public enum Stage {
  LOG,
  PROCESSOR,
  INDEX
}
