package io.freshpipe.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.freshpipe.cli.Main;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** With {@code --clear}, the output is the only copy of the records. */
final class RejectedRecordsCommandTest {
  private static final byte[] PAGE =
      "{\"records\":[{\"id\":7,\"value\":\"Zürich\"}],\"has_more\":false}"
          .getBytes(StandardCharsets.UTF_8);

  private final List<String> requestMethods = new CopyOnWriteArrayList<>();

  @Test
  void failedOutputRemovesNothing() throws IOException {
    OutputStream closedOutput = OutputStream.nullOutputStream();
    closedOutput.close();

    assertThat(clearRecords(closedOutput)).isEqualTo(1);
    assertThat(requestMethods).containsExactly("GET");
  }

  @Test
  void jsonKeepsEveryCharacterInAnAsciiLocale() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    assertThat(clearRecords(output)).isZero();
    assertThat(requestMethods).containsExactly("GET", "DELETE");
    assertThat(JsonMapper.shared().readTree(output.toByteArray()))
        .isEqualTo(JsonMapper.shared().readTree(PAGE));
  }

  @Test
  void textHasTheBytesOfEachValueThatItCannotShow() throws IOException {
    String page =
        """
        {"records": [{"value": "\\uFFFD", "value_base64": "/w=="}, {"value": "a\\u0000"}, {"value": "plain"}]}
        """;
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    assertThat(clearRecords(output, page.getBytes(StandardCharsets.UTF_8), "--json=false"))
        .isZero();
    assertThat(
            output
                .toString(StandardCharsets.US_ASCII)
                .lines()
                .filter(line -> line.contains("base64")))
        .containsExactly("  base64: /w==", "  base64: YQA=");
  }

  private int clearRecords(OutputStream output) throws IOException {
    return clearRecords(output, PAGE, "--json");
  }

  private int clearRecords(OutputStream output, byte[] page, String formatOption)
      throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/v1/streams/payments/rejected",
        exchange -> {
          requestMethods.add(exchange.getRequestMethod());
          exchange.sendResponseHeaders(200, page.length);
          exchange.getResponseBody().write(page);
          exchange.close();
        });
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      return Main.createCommandLine()
          .setOut(new PrintWriter(output, true, StandardCharsets.US_ASCII))
          .setErr(new PrintWriter(new StringWriter()))
          .execute("rejected", "payments", formatOption, "--clear", "--url", url);
    } finally {
      server.stop(0);
    }
  }
}
