package io.freshpipe.server.objects;

import io.freshpipe.core.backup.BackupRepository;
import io.freshpipe.core.backup.RestorePoint;
import io.freshpipe.core.runtime.ObjectStore;
import io.freshpipe.server.config.ConfigException;
import io.freshpipe.server.config.ObjectStoreConfig;
import io.freshpipe.server.disk.DirectoryStore;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Opens the configured object store. */
public final class ObjectStores {
  private ObjectStores() {}

  /** Finds what the backup {@code id} restores, in the store of {@code config}. */
  public static RestorePoint readRestorePoint(@Nullable ObjectStoreConfig config, String id)
      throws IOException {
    if (config == null) {
      throw new ConfigException("--backup requires object_store in the node's configuration");
    }
    return new BackupRepository(openStore(config), new ConcurrentRequests()).readRestorePoint(id);
  }

  /** Sends no request, so it succeeds during an outage. */
  public static ObjectStore openStore(ObjectStoreConfig config) {
    return config.url().getScheme().equals("file")
        ? new DirectoryStore(Path.of(config.url()))
        : new S3Store(config);
  }
}
