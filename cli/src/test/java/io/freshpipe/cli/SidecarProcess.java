package io.freshpipe.cli;

import java.io.IOException;
import java.util.List;

/** Runs {@code freshpipe sidecar} on free ports. Its first two lines of output name them. */
public final class SidecarProcess {
  private SidecarProcess() {}

  public static Process startProcess(String clusterUrl, String... options) throws IOException {
    ProcessBuilder builder =
        JavaProcesses.createBuilder(
            Main.class, "-Xmx256m", "sidecar", "--url=" + clusterUrl, "--port=0", "--grpc-port=0");
    builder.command().addAll(List.of(options));
    return builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }
}
