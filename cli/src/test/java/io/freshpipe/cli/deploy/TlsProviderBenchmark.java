package io.freshpipe.cli.deploy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;

/**
 * Prints the CPU time of both ends of TLS for each provider. The argument is a node directory of
 * {@code init}.
 */
final class TlsProviderBenchmark {
  private TlsProviderBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Path files = Path.of(arguments[0]);
    for (int round = 0; round < 4; round++) {
      for (SslProvider provider : List.of(SslProvider.JDK, SslProvider.OPENSSL)) {
        var certificate = files.resolve("node.pem").toFile();
        var key = files.resolve("node.key").toFile();
        var authority = files.resolve("ca.pem").toFile();
        SslContext listener =
            SslContextBuilder.forServer(certificate, key)
                .trustManager(authority)
                .clientAuth(ClientAuth.REQUIRE)
                .sslProvider(provider)
                .build();
        SslContext dialer =
            SslContextBuilder.forClient()
                .keyManager(certificate, key)
                .trustManager(authority)
                .endpointIdentificationAlgorithm(null)
                .sslProvider(provider)
                .build();
        System.out.printf(
            "round %d %s: handshake %.0f us",
            round,
            provider,
            measureMicros(100, () -> new Connection(listener, dialer).closeEnds()));
        Connection connection = new Connection(listener, dialer);
        for (int frameBytes : new int[] {256, 4 << 10, 64 << 10}) {
          System.out.printf(
              ", %d B %.1f us",
              frameBytes,
              measureMicros(
                  Math.min(100_000, (256 << 20) / frameBytes),
                  () -> connection.sendFrame(frameBytes)));
        }
        System.out.println();
        connection.closeEnds();
      }
    }
  }

  private static double measureMicros(int count, Runnable action) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int index = 0; index < count; index++) {
      action.run();
    }
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos)
        / 1e3
        / count;
  }

  private static final class Connection {
    private final EmbeddedChannel server = new EmbeddedChannel();
    private final EmbeddedChannel client = new EmbeddedChannel();

    Connection(SslContext listener, SslContext dialer) {
      server.pipeline().addLast(listener.newHandler(server.alloc()));
      client.pipeline().addLast(dialer.newHandler(client.alloc()));
      while (!server.pipeline().get(SslHandler.class).handshakeFuture().isDone()) {
        transferBytes(client, server);
        transferBytes(server, client);
      }
    }

    void sendFrame(int frameBytes) {
      client.writeOutbound(client.alloc().ioBuffer(frameBytes).writerIndex(frameBytes));
      transferBytes(client, server);
      if (!server.releaseInbound()) {
        throw new AssertionError("the frame did not arrive");
      }
    }

    void closeEnds() {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }

    private static void transferBytes(EmbeddedChannel source, EmbeddedChannel destination) {
      for (ByteBuf bytes = source.readOutbound(); bytes != null; bytes = source.readOutbound()) {
        destination.writeInbound(bytes);
      }
    }
  }
}
