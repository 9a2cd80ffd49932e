package io.freshpipe.server.network;

import static io.freshpipe.server.network.PeerNetworkingTest.readFrame;
import static io.freshpipe.server.network.PeerNetworkingTest.writeFrame;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.runtime.FileStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Pins the hello and the file protocol of the last release. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReleasedHelloFixturesTest {
  /** Node 9 of the cluster "test" opens a file transfer to node 1, as c74e9a4 wrote it. */
  private static final String HELLO = "46465250504545520303047465737400090161016201630164010107";

  @Test
  void helloKeepsItsBytes() {
    byte[] fixture = HexFormat.of().parseHex(HELLO);

    assertThat(PeerHello.decodeHello(fixture).encodeHello().toByteArray()).startsWith(fixture);
  }

  @Test
  void fileProtocolKeepsItsBytes(@TempDir Path root) throws IOException {
    try (TestNode node = new TestNode(root, "test", 1, 0);
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), node.peerPort)) {
      try (FileStore.Writer writer = node.files.createFile("a/b")) {
        writer.write(new byte[] {7, 8, 9}, 0, 3);
        writer.publish();
      }

      assertThat(exchangeFrames(socket, HELLO)).startsWith("00");
      assertThat(exchangeFrames(socket, "010161")).as("LIST").isEqualTo("000103612f6203");
      assertThat(exchangeFrames(socket, "0203612f63")).as("OPEN of no file").startsWith("01");
      assertThat(exchangeFrames(socket, "0203612f62")).as("OPEN").isEqualTo("0003");
      assertThat(exchangeFrames(socket, "030102")).as("READ").isEqualTo("000809");
    }
  }

  private static String exchangeFrames(Socket socket, String requestHex) throws IOException {
    writeFrame(socket, HexFormat.of().parseHex(requestHex));
    return HexFormat.of().formatHex(readFrame(socket));
  }
}
