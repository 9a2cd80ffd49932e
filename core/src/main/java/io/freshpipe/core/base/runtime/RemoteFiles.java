package io.freshpipe.core.base.runtime;

import java.io.IOException;
import java.util.List;

/**
 * Reads another node's {@link FileStore} on connections apart from replication. Methods block, with
 * a timeout, so only background tasks call them. Thread-safe.
 */
public interface RemoteFiles {
  List<FileStore.FileInfo> listFiles(int nodeId, String directory) throws IOException;

  FileStore.Reader openFile(int nodeId, String name) throws IOException;
}
