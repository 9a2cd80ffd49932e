package io.freshpipe.protocol.catalog;

import io.freshpipe.protocol.CodedEnum;

/** The cluster-wide state of a view version. */
public enum ViewState implements CodedEnum {
  REPLAYING(0),
  PAUSED(1),
  READY(2),
  FAILED(3);

  private final int code;

  ViewState(int code) {
    this.code = code;
  }

  @Override
  public int getCode() {
    return code;
  }
}
