package io.freshpipe.core.storage.history;

import io.freshpipe.core.storage.objects.StoredObject;
import java.io.IOException;

/** A failed read of a stored segment. */
final class ObjectReadException extends IOException {
  private static final long serialVersionUID = 1;

  private final transient StoredObject object;

  ObjectReadException(StoredObject object, int partition, Exception cause) {
    super("cannot read object " + object.formatKey(partition) + ": " + cause.getMessage(), cause);
    this.object = object;
  }

  StoredObject getObject() {
    return object;
  }
}
