package io.freshpipe.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Runs {@code freshpipe sidecar} on free ports. Its first two lines of output name them. */
public final class SidecarProcess {
  private SidecarProcess() {}

  public static Process startProcess(String clusterUrl, String... options) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx256m",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "sidecar",
            "--url=" + clusterUrl,
            "--port=0",
            "--grpc-port=0");
    builder.command().addAll(List.of(options));
    return builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }
}
