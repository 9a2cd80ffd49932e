package io.freshpipe.cli.sidecar;

import io.freshpipe.cli.admin.CredentialOptions;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.server.http.Sidecar;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code sidecar} command. */
@Command(
    name = "sidecar",
    description =
        "Serves reads and events over HTTP and gRPC on loopback, through the Java client. SIGTERM stops it.",
    footer = {
      "%nExample:",
      "  freshpipe sidecar --url https://pipe-1:7001 --ca-file ca.pem \\",
      "    --token-file scorer.token --zone east-1 --grpc-port 7101"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class SidecarCommand implements Callable<Integer> {
  private static final int MAX_PORT = 65_535;

  @Spec private CommandSpec command;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      defaultValue = "${env:FRESHPIPE_URL:-http://127.0.0.1:7001}",
      description =
          "The HTTP URLs of one or more nodes. Default: FRESHPIPE_URL, or else http://127.0.0.1:7001.")
  private List<String> urls;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      defaultValue = "7100",
      description = "The HTTP port, or 0 for a free one. Default: ${DEFAULT-VALUE}.")
  private int port;

  @Option(
      names = "--grpc-port",
      paramLabel = "PORT",
      description = "The gRPC port, or 0 for a free one. Default: none.")
  private @Nullable Integer grpcPort;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "Where reads go while its replicas are healthy.")
  private @Nullable String zone;

  @Mixin private CredentialOptions credentialOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkPort("--port", port);
    checkPort("--grpc-port", grpcPort);
    FreshpipeClient.Builder builder =
        FreshpipeClient.builder()
            .bootstrap(urls)
            .credentials(credentialOptions.readCredentials())
            .zone(zone);
    Sidecar sidecar = new Sidecar(builder, urls.getFirst(), port, grpcPort);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  sidecar.close();
                  // The JVM would exit with 128 plus the signal's number.
                  Runtime.getRuntime().halt(ExitCode.OK);
                },
                "shutdown"));
    PrintWriter output = command.commandLine().getOut();
    output.println("Listening on http://127.0.0.1:" + sidecar.getPort());
    sidecar.findGrpcPort().ifPresent(bound -> output.println("gRPC on 127.0.0.1:" + bound));
    Thread.currentThread().join();
    return ExitCode.OK;
  }

  private void checkPort(String option, @Nullable Integer value) {
    if (value != null && (value < 0 || value > MAX_PORT)) {
      throw new ParameterException(
          command.commandLine(), option + " is " + value + "; expected 0 to " + MAX_PORT);
    }
  }
}
