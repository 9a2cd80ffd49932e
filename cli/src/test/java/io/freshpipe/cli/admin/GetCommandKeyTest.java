package io.freshpipe.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class GetCommandKeyTest {
  @Test
  void keyThatTheLocaleCouldNotDecodeIsRefused() throws IOException {
    StringWriter errors = new StringWriter();
    try (Socket unusedPort = new Socket()) {
      unusedPort.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Main.createCommandLine()
          .setErr(new PrintWriter(errors, true))
          .execute(
              "get",
              "cards",
              "j\uFFFD\uFFFDrg",
              "--url",
              "http://127.0.0.1:" + unusedPort.getLocalPort());
    }
    assertThat(errors.toString()).contains("LC_ALL=C.UTF-8");
  }
}
