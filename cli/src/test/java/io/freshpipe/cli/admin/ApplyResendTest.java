package io.freshpipe.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.freshpipe.cli.Main;
import io.freshpipe.core.metadata.cluster.AdminResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApplyResendTest {
  @ParameterizedTest
  @CsvSource({
    AdminResult.CHECK_IN_PROGRESS_MESSAGE + ", 2, 3, 0",
    AdminResult.CHECK_IN_PROGRESS_MESSAGE + ", 100, 30, 1",
    "no quorum, 2, 1, 1"
  })
  void fileIsResentOnlyWhileItIsBeingChecked(
      String error,
      int failureCount,
      int expectedRequestCount,
      int expectedExitCode,
      @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("pipeline.yaml"), "views: {}");
    AtomicInteger requestCount = new AtomicInteger();
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/v1/pipeline",
        exchange -> {
          boolean isRefused = requestCount.incrementAndGet() <= failureCount;
          byte[] body =
              (isRefused ? "{\"error\": \"" + error + "\"}" : "{\"message\": \"applied\"}")
                  .getBytes(UTF_8);
          exchange.sendResponseHeaders(isRefused ? 503 : 200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    node.start();
    try {
      int exitCode =
          Main.createCommandLine()
              .setOut(new PrintWriter(new StringWriter()))
              .setErr(new PrintWriter(new StringWriter()))
              .execute(
                  "apply",
                  file.toString(),
                  "--url",
                  "http://127.0.0.1:" + node.getAddress().getPort());

      assertThat(exitCode).isEqualTo(expectedExitCode);
      assertThat(requestCount).hasValue(expectedRequestCount);
    } finally {
      node.stop(0);
    }
  }
}
