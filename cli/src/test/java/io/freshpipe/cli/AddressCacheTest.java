package io.freshpipe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A JVM reads the cache's settings once, so this test starts its own, with a hosts file. */
class AddressCacheTest {
  @Test
  void lookupFollowsANewAddressAndOutlastsAMissingName(@TempDir Path directory) throws Exception {
    Path hosts = Files.createFile(directory.resolve("hosts"));
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.net.hosts.file=" + hosts,
                "-cp",
                System.getProperty("java.class.path"),
                Resolver.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).lines())
        .containsExactly(
            "null", "pipe.test/127.0.0.2", "pipe.test/127.0.0.3", "pipe.test/127.0.0.3");
  }

  static final class Resolver {
    private Resolver() {}

    @SuppressWarnings("AddressSelection") // Nodes resolve names in this way.
    public static void main(String[] arguments) throws IOException, InterruptedException {
      AddressCache.configureLifetimes();
      for (String line : List.of("", "127.0.0.2 pipe.test", "127.0.0.3 pipe.test", "")) {
        Files.writeString(Path.of(System.getProperty("jdk.net.hosts.file")), line);
        System.out.println(new InetSocketAddress("pipe.test", 0).getAddress());
        Thread.sleep(1100);
      }
    }
  }
}
