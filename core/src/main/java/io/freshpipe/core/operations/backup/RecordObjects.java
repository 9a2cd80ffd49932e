package io.freshpipe.core.operations.backup;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.base.runtime.RecordCodec;
import io.freshpipe.core.storage.objects.ClusterKey;
import io.freshpipe.core.storage.objects.Envelope;
import java.io.IOException;

/** Reads and writes objects that hold one record, in the encoding of the metadata. */
final class RecordObjects<T> {
  private static final int FORMAT_VERSION = 1;

  private final RecordCodec<T> codec;

  RecordObjects(String formatName, Class<T> type) {
    codec = new RecordCodec<>(formatName, FORMAT_VERSION, type);
  }

  T readValue(ObjectStore store, ClusterKey key) throws IOException {
    return codec.decodeValue(Envelope.readContents(store, key.format()).readBytes());
  }

  void writeValue(ObjectStore store, ClusterKey key, T value) throws IOException {
    store.writeObject(
        key.format(),
        Envelope.encodeContents(writer -> writer.writeBytes(codec.encodeValue(value))));
  }
}
