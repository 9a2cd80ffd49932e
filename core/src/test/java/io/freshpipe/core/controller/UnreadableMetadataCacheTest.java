package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.MemoryFileStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.AccessDeniedException;
import org.junit.jupiter.api.Test;

class UnreadableMetadataCacheTest {
  private final MemoryFileStore files = new MemoryFileStore();

  @Test
  void zeroedFileIsDamage() throws IOException {
    try (FileStore.Writer writer = files.createFile(MetadataCache.FILE_NAME)) {
      writer.write(new byte[100], 0, 100);
      writer.publish();
    }

    assertThat(new MetadataCache(files, null).loadMetadata()).isNull();
  }

  @Test
  void inaccessibleFileStopsTheStart() throws IOException {
    MetadataCache.writeFile(files, TestNodes.createMetadata(3, 1, 1, 1));
    FileStore deniedFiles =
        (FileStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {FileStore.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("openFile")) {
                    throw new AccessDeniedException(MetadataCache.FILE_NAME);
                  }
                  return method.invoke(files, arguments);
                });

    assertThatThrownBy(new MetadataCache(deniedFiles, null)::loadMetadata)
        .hasMessageContaining("make data_dir readable");
  }
}
