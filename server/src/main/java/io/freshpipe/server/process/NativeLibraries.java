package io.freshpipe.server.process;

import com.github.luben.zstd.util.Native;
import java.io.IOException;

/** The native libraries that a node cannot run without. */
public final class NativeLibraries {
  private NativeLibraries() {}

  /** Loads zstd at start. Its first use, in the first seal, would halt all nodes at once. */
  public static void loadLibraries() throws IOException {
    try {
      Native.load();
    } catch (LinkageError error) {
      throw new IOException(
          "cannot load the zstd library through %s, which must be writable and not mounted noexec; set FRESHPIPE_NODE_JAVA_OPTIONS=-Djava.io.tmpdir=DIR to use another directory: %s"
              .formatted(System.getProperty("java.io.tmpdir"), error.getMessage()),
          error);
    }
  }
}
