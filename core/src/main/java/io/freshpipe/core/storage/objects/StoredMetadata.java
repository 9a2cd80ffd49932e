package io.freshpipe.core.storage.objects;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.ClusterHistory;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A version of the cluster's metadata, which the store gets before any record that depends on it.
 *
 * @param encoder any thread may call it
 */
public record StoredMetadata(
    long version,
    ClusterHistory history,
    Catalog catalog,
    int partitionCount,
    int featureLevel,
    @Nullable Long storeId,
    Supplier<byte[]> encoder) {
  public void writeObject(ObjectStore store) throws IOException {
    store.writeObject(
        new ClusterKey(ClusterKey.Kind.METADATA, history.getCurrentId(), version).format(),
        Envelope.encodeContents(writer -> writer.writeBytes(encoder.get())));
  }
}
