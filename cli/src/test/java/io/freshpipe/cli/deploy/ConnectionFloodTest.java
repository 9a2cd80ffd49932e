package io.freshpipe.cli.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.cli.cluster.ClusterOptions;
import io.freshpipe.cli.cluster.LocalCluster;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.message.Handshake;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Opens more connections without credentials than a node with a heap of 384 MiB keeps. */
@Timeout(120)
class ConnectionFloodTest {
  private static final int FLOOD_CONNECTION_COUNT = 450;

  @TempDir static Path root;
  private static LocalCluster cluster;
  private static int basePort;
  private static String token;
  private final List<Socket> sockets = new ArrayList<>();

  @BeforeAll
  static void startCluster() throws IOException {
    basePort = LocalCluster.findFreeBasePort(3);
    cluster =
        LocalCluster.createCluster(
            root.resolve("cluster"), ClusterOptions.createDefault(3, 1, basePort).withTls(true));
    token = Files.readString(cluster.getDirectory().resolve("admin.token")).strip();
    cluster.setExtraJvmOptions("-Xmx384m");
    cluster.startAllNodes();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.killAllNodes();
  }

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void httpPortKeepsAnAuthenticatedConnection() throws IOException {
    Socket socket = openTlsSocket(basePort);
    String request =
        "POST /v1/context HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n";
    socket.getOutputStream().write(request.replace("%s", token).getBytes(UTF_8));
    String expectedResponse = "HTTP/1.1 100 Continue\r\n\r\n";
    assertThat(socket.getInputStream().readNBytes(expectedResponse.length()))
        .asString(UTF_8)
        .isEqualTo(expectedResponse);

    floodPort(basePort);
    assertOpen(socket);
  }

  @Test
  void kafkaPortKeepsAnAuthenticatedConnection() throws IOException {
    Socket socket = openTlsSocket(basePort + 1);
    exchangeKafkaRequest(socket, ApiKeys.SASL_HANDSHAKE, "\0\5PLAIN".getBytes(UTF_8));
    byte[] login = ("\0app\0" + token).getBytes(UTF_8);
    exchangeKafkaRequest(
        socket,
        ApiKeys.SASL_AUTHENTICATE,
        ByteBuffer.allocate(4 + login.length).putInt(login.length).put(login).array());

    floodPort(basePort + 1);
    assertOpen(socket);
  }

  @Test
  void clientPortKeepsAnAuthenticatedConnection() throws IOException {
    Socket socket = openTlsSocket(basePort + 2);
    ByteWriter hello = new ByteWriter();
    Handshake.writeHello(token, hello);
    exchangeFrame(socket, hello.toByteArray());

    floodPort(basePort + 2);
    assertOpen(socket);
  }

  @Test
  void peerPortEvictsAnUnauthenticatedConnection() throws IOException {
    floodPort(basePort + 3);
  }

  /** Asserts that the first connection is closed well before the handshake's timeout of 10 s. */
  private void floodPort(int port) throws IOException {
    int firstIndex = sockets.size();
    for (int i = 0; i < FLOOD_CONNECTION_COUNT; i++) {
      sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
    }
    sockets.get(firstIndex).setSoTimeout(7000);
    sockets.get(firstIndex).getInputStream().readAllBytes();
  }

  private static void assertOpen(Socket socket) throws IOException {
    socket.setSoTimeout(200);
    assertThatThrownBy(socket.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
  }

  private Socket openTlsSocket(int port) throws IOException {
    sockets.add(
        cluster
            .readAdminCredentials()
            .createHttpsContext()
            .getSocketFactory()
            .createSocket(InetAddress.getLoopbackAddress(), port));
    return sockets.getLast();
  }

  /** Sends a request of version 1 with an empty client id. */
  private static void exchangeKafkaRequest(Socket socket, ApiKeys api, byte[] body)
      throws IOException {
    ByteBuffer request = ByteBuffer.allocate(10 + body.length).putShort(api.id).putShort((short) 1);
    exchangeFrame(socket, request.put(10, body).array());
  }

  private static void exchangeFrame(Socket socket, byte[] payload) throws IOException {
    DataOutputStream output = new DataOutputStream(socket.getOutputStream());
    output.writeInt(payload.length);
    output.write(payload);
    DataInputStream input = new DataInputStream(socket.getInputStream());
    input.skipNBytes(input.readInt());
  }
}
