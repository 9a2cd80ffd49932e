package io.freshpipe.core.storage.history;

import java.io.IOException;

/** A task that must not wait for the object store needs the records of a stub. */
final class StoreRequiredException extends IOException {
  private static final long serialVersionUID = 1;
}
