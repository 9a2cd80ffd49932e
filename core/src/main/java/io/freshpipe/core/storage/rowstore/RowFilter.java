package io.freshpipe.core.storage.rowstore;

import io.freshpipe.core.compute.expression.RowKeys;
import io.freshpipe.protocol.PartitionKeys;
import io.freshpipe.protocol.catalog.ViewDefinition;

/** Selects the rows whose entity key is in {@code keys}. A split leaves other rows in a base. */
record RowFilter(PartitionKeys keys, int entityId, boolean isGrouped) {
  static final RowFilter ALL = new RowFilter(PartitionKeys.ALL, 0, false);

  RowFilter(BaseDirectory directory, ViewDefinition group) {
    this(directory.keysSource().get(), group.entityId(), !group.groupBy().isEmpty());
  }

  boolean containsRow(byte[] array, int keyStart, int keyLength) {
    if (!isGrouped || keys.partitionCount() == 0) {
      return keys.containsKey(entityId, array, keyStart, keyLength);
    }
    byte[] key = RowKeys.decodeEntityKey(array, keyStart);
    return keys.containsKey(entityId, key, 0, key.length);
  }
}
