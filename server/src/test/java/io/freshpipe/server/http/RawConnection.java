package io.freshpipe.server.http;

import io.freshpipe.server.json.Json;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * A loopback connection that sends exactly the given bytes, including requests that an HTTP library
 * would refuse to send.
 */
final class RawConnection implements AutoCloseable {
  record Reply(int status, Map<String, String> headers, String body) {
    JsonNode parseJson() {
      return Json.MAPPER.readTree(body);
    }

    String getError() {
      return parseJson().path("error").asString();
    }
  }

  private final Socket socket;
  private final InputStream input;

  RawConnection(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(20_000);
    input = new BufferedInputStream(socket.getInputStream());
  }

  static Reply callOnce(int port, String methodAndPath, String body, String... headers)
      throws IOException {
    try (RawConnection connection = new RawConnection(port)) {
      connection.sendRequest(methodAndPath, body.getBytes(StandardCharsets.UTF_8), headers);
      return connection.readReply();
    }
  }

  void sendRequest(String methodAndPath, byte[] body, String... headers) throws IOException {
    List<String> lines =
        new ArrayList<>(List.of(methodAndPath + " HTTP/1.1", "Content-Length: " + body.length));
    lines.addAll(List.of(headers));
    if (lines.stream().noneMatch(line -> line.startsWith("Host:"))) {
      lines.add("Host: localhost");
    }
    sendText(String.join("\r\n", lines) + "\r\n\r\n");
    socket.getOutputStream().write(body);
  }

  void sendText(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
  }

  void shutdownOutput() throws IOException {
    socket.shutdownOutput();
  }

  Reply readReply() throws IOException {
    Reply head = readHead();
    byte[] body =
        input.readNBytes(Integer.parseInt(head.headers().getOrDefault("content-length", "0")));
    return new Reply(head.status(), head.headers(), new String(body, StandardCharsets.UTF_8));
  }

  Reply readHead() throws IOException {
    int status = Integer.parseInt(readLine().split(" ", -1)[1]);
    Map<String, String> headers = new HashMap<>();
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      String[] parts = line.split(": ", 2);
      headers.put(parts[0].toLowerCase(Locale.ROOT), parts[1]);
    }
    return new Reply(status, headers, "");
  }

  boolean isAtEnd() throws IOException {
    return input.read() < 0;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String readLine() throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new IOException("the connection closed before a complete response");
      }
      line.write(next);
    }
    return line.toString(StandardCharsets.UTF_8).stripTrailing();
  }
}
