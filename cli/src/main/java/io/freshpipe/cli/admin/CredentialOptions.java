package io.freshpipe.cli.admin;

import io.freshpipe.client.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options with which a command authenticates. A token is never an argument, since other users
 * can read those.
 */
public final class CredentialOptions {
  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "A file that holds the token. Default: the token in FRESHPIPE_TOKEN.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "The cluster's ca.pem, for an https URL. Default: FRESHPIPE_CA_FILE.")
  private @Nullable Path caFile;

  public Credentials readCredentials() {
    Credentials credentials = Credentials.readEnvironment();
    if (caFile != null) {
      credentials = credentials.withCaFile(caFile);
    }
    try {
      return tokenFile == null
          ? credentials
          : credentials.withToken(Files.readString(tokenFile).strip());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
