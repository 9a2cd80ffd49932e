package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.ManualTaskExecutor;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import io.freshpipe.protocol.ByteWriter;
import java.io.IOException;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class MetadataCacheTest {
  @Test
  void intactFileOfALaterFormatIsNotTreatedAsDamaged() throws IOException {
    byte[] encoded = {99};
    CRC32C checksum = new CRC32C();
    checksum.update(encoded);
    ByteWriter contents = new ByteWriter();
    contents.writeLong(checksum.getValue());
    contents.writeBytes(encoded);
    MemoryFileStore files = new MemoryFileStore();
    try (FileStore.Writer writer = files.createFile(MetadataCache.FILE_NAME)) {
      writer.write(contents.getArray(), 0, contents.getSize());
      writer.publish();
    }

    assertThatThrownBy(new MetadataCache(files, new ManualTaskExecutor())::loadMetadata)
        .hasMessageContainingAll("version is 99", "upgrade the node");
  }
}
