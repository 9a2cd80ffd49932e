package io.freshpipe.protocol.message;

import io.freshpipe.protocol.CodedEnum;

/** The stages of a replica, in data order. */
public enum Stage implements CodedEnum {
  LOG(0),
  PROCESSOR(1),
  INDEX(2);

  private final int code;

  Stage(int code) {
    this.code = code;
  }

  @Override
  public int getCode() {
    return code;
  }
}
