package io.freshpipe.protocol;

/** An enum whose constants are stored or sent as explicit codes, so their order is free. */
public interface CodedEnum {
  /** Returns a code from 0 to 255. A released code is never changed or reused. */
  int getCode();
}
