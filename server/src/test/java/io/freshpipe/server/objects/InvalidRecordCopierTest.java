package io.freshpipe.server.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.controller.InitialMetadata;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.NodeRole;
import io.freshpipe.core.operations.rejected.RejectedCommand;
import io.freshpipe.core.operations.rejected.RejectedStore;
import io.freshpipe.core.storage.objects.ClusterKey;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.rejected.RejectedEntry;
import io.freshpipe.protocol.rejected.RejectedRecord;
import io.freshpipe.server.config.NodeEndpoint;
import io.freshpipe.server.disk.DirectoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InvalidRecordCopierTest {
  private static final ClusterMetadata METADATA =
      InitialMetadata.createMetadata(
          "test",
          IntStream.rangeClosed(1, 3)
              .mapToObj(
                  id ->
                      new NodeEndpoint(id, "h" + id, 1, "h" + id, "z", NodeRole.REPLICA)
                          .toNodeInfo(false))
              .toList(),
          1,
          PipelineCompiler.apply(
                  Catalog.EMPTY,
                  "streams: {payments: {retention: 1d, fields: {c: long}, keys: {card: c}}}",
                  0)
              .catalog());

  @Test
  void copyHasEveryPageAndFollowsTheRemovalOfRecords(@TempDir Path directory) throws IOException {
    RejectedStore records = new RejectedStore();
    for (int id = 1; id <= 3; id++) {
      records.addEntry(
          1,
          new RejectedEntry(
              id, 1, new RejectedRecord(id, "client", "invalid JSON", new byte[1 << 20])));
    }
    ObjectStore store = new DirectoryStore(directory);
    InvalidRecordCopier copier =
        new InvalidRecordCopier(
            store, command -> CompletableFuture.completedFuture(records.applyCommand(command, 1)));
    assertThat(copier.readRecords(METADATA).listUsages()).isEqualTo(records.listUsages());

    copier.updateCopy(METADATA, 10);
    copier.updateCopy(METADATA, 20);
    assertThat(listCopyTimes(store)).containsExactly(10L);

    records.applyCommand(new RejectedCommand.ClearEntries(1, 1), 1);
    copier.updateCopy(METADATA, 30);
    assertThat(listCopyTimes(store)).containsExactly(30L);

    records.applyCommand(new RejectedCommand.ClearEntries(1, 3), 1);
    copier.updateCopy(METADATA, 40);
    assertThat(listCopyTimes(store)).isEmpty();
  }

  private static List<Long> listCopyTimes(ObjectStore store) throws IOException {
    return ClusterKey.listKeys(store, ClusterKey.Kind.INVALID_RECORDS).stream()
        .map(ClusterKey::number)
        .toList();
  }
}
