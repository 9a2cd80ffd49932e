package io.freshpipe.cli.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.cli.Main;
import io.freshpipe.server.config.NodeConfig;
import io.freshpipe.server.config.NodeConfigFile;
import io.freshpipe.server.security.NodeTls;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeKeyTest {
  @ParameterizedTest
  @CsvSource({
    "node.key, (?s).+, '', is not an unencrypted PKCS #8 PEM key",
    "node.key, PRIVATE, ENCRYPTED PRIVATE, is not an unencrypted PKCS #8 PEM key",
    "node.key, (?m)^M, A, is not an unencrypted PKCS #8 PEM key",
    "node.pem, (?s).+, '', is not a PEM certificate"
  })
  void errorNamesTheUnusableFile(
      String fileName, String pattern, String replacement, String expectedError, @TempDir Path root)
      throws IOException {
    assertThat(
            Main.createCommandLine()
                .setOut(new PrintWriter(Writer.nullWriter()))
                .execute("init", "--hosts", "a,b,c", "--output-dir", root.toString()))
        .isZero();
    Path file = root.resolve("node-1").resolve(fileName);
    Files.writeString(file, Files.readString(file).replaceAll(pattern, replacement));
    NodeConfig config = NodeConfigFile.readConfig(root.resolve("node-1/node.yaml"));

    assertThatThrownBy(
            () ->
                new NodeTls(
                    Objects.requireNonNull(config.security()), config.clusterId(), 1, _ -> false))
        .hasMessageContaining(file + " " + expectedError);
  }
}
