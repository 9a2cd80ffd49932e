package io.freshpipe.server.objects;

import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.core.operations.backup.BackupRepository;
import io.freshpipe.server.config.ConfigException;
import io.freshpipe.server.config.ObjectStoreConfig;
import io.freshpipe.server.disk.DirectoryStore;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Opens the configured object store. */
public final class ObjectStores {
  private ObjectStores() {}

  /** Opens the backups in the store of {@code config}. */
  public static BackupRepository openBackups(@Nullable ObjectStoreConfig config) {
    if (config == null) {
      throw new ConfigException("backups require object_store in the node's configuration");
    }
    return new BackupRepository(
        openStore(config), new ConcurrentRequests(), System::currentTimeMillis);
  }

  /** Sends no request, so it succeeds during an outage. */
  public static ObjectStore openStore(ObjectStoreConfig config) {
    return config.url().getScheme().equals("file")
        ? new DirectoryStore(Path.of(config.url()))
        : new S3Store(config);
  }
}
