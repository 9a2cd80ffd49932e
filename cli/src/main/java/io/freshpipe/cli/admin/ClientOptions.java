package io.freshpipe.cli.admin;

import io.freshpipe.cli.error.CommandException;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.ViewLookup;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.Supplier;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.json.JsonMapper;

/** The options and output streams that all client commands share. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ClientOptions {
  // Standard output has the locale's encoding, which would replace other characters with '?'.
  private static final ObjectWriter ASCII_WRITER =
      JsonMapper.shared().writer().with(JsonWriteFeature.ESCAPE_NON_ASCII);

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--url",
      paramLabel = "URL",
      defaultValue = "${env:FRESHPIPE_URL:-http://127.0.0.1:7001}",
      description =
          "The HTTP URL of any node. Default: FRESHPIPE_URL, or else http://127.0.0.1:7001.")
  private String url;

  @Option(names = "--json", description = "Prints the result as one line of JSON.")
  private boolean isJson;

  @Mixin private CredentialOptions credentialOptions;

  public ApiClient createApiClient() {
    return new ApiClient(url, credentialOptions.readCredentials());
  }

  public FreshpipeClient connectClient() throws InterruptedException {
    try (ApiClient api = createApiClient()) {
      FreshpipeClient client =
          FreshpipeClient.builder()
              .credentials(api.getCredentials())
              .bootstrap(api.getClientAddresses())
              .preconnect(false)
              .connect();
      try {
        // Only a client's first table can lack a command that has succeeded.
        ViewLookup.fetchTable(client, List.of());
        return client;
      } catch (RuntimeException | InterruptedException e) {
        client.close();
        throw e;
      }
    }
  }

  public boolean isJson() {
    return isJson;
  }

  public PrintWriter getOut() {
    return command.commandLine().getOut();
  }

  public PrintWriter getErr() {
    return command.commandLine().getErr();
  }

  /**
   * Prints {@code result} under {@code --json}, and otherwise the text that {@code formatText}
   * returns. Throws {@link CommandException} if the output is incomplete.
   */
  public void printResult(JsonNode result, Supplier<String> formatText) {
    getOut()
        .println(
            isJson ? ASCII_WRITER.writeValueAsString(result) : formatText.get().stripTrailing());
    // Each of the two swallows its own I/O errors.
    if (getOut().checkError() || System.out.checkError()) {
      throw new CommandException("the result could not be written to standard output");
    }
  }

  void printMessage(JsonNode result) {
    printResult(result, () -> result.path("message").asString());
  }
}
