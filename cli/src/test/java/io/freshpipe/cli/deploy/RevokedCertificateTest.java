package io.freshpipe.cli.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Credentials;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class RevokedCertificateTest {
  private static final int REVOKED_ID = 4;

  @Test
  void clientRefusesTheCertificateOfARevokedNode(@TempDir Path directory) throws IOException {
    Future<?> handshake = runHandshake(directory, REVOKED_ID);

    assertThat(handshake.isSuccess()).isFalse();
    assertThat(handshake.cause()).hasMessageContaining("revokes CN=node-4,O=test");
  }

  @Test
  void clientAcceptsTheOtherNodes(@TempDir Path directory) throws IOException {
    assertThat(runHandshake(directory, 1).isSuccess()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "the JDK, which Kafka's producer uses, reads no revocation from a PEM file",
      withExceptions = AssertionError.class)
  void clientThatReadsOnlyCertificatesRefusesARevokedNode(@TempDir Path directory)
      throws IOException {
    SslContext nodeContext = createNodeContext(directory, REVOKED_ID);
    SslContext clientContext =
        SslContextBuilder.forClient()
            .trustManager(directory.resolve("ca.pem").toFile())
            .sslProvider(SslProvider.JDK)
            .build();

    assertThat(runHandshake(nodeContext, clientContext).isSuccess()).isFalse();
  }

  private static SslContext createNodeContext(Path directory, int serverId) throws IOException {
    ClusterSecrets secrets = new ClusterSecrets(directory);
    secrets.generateSecrets("test");
    for (int nodeId = 1; nodeId <= REVOKED_ID; nodeId++) {
      secrets.issueNodeFiles("test", nodeId, "localhost");
    }
    Path nodeDirectory = secrets.getNodeDirectory(serverId);
    SslContext nodeContext =
        SslContextBuilder.forServer(
                nodeDirectory.resolve("node.pem").toFile(),
                nodeDirectory.resolve("node.key").toFile())
            .sslProvider(SslProvider.JDK)
            .build();
    secrets.revokeNode(REVOKED_ID, secrets.findHighestNodeId());

    return nodeContext;
  }

  private static Future<?> runHandshake(Path directory, int serverId) throws IOException {
    return runHandshake(
        createNodeContext(directory, serverId),
        Credentials.NONE.withCaFile(directory.resolve("ca.pem")).createSslContext(SslProvider.JDK));
  }

  private static Future<?> runHandshake(SslContext nodeContext, SslContext clientContext) {
    SslHandler clientHandler = clientContext.newHandler(ByteBufAllocator.DEFAULT, "localhost", 1);
    EmbeddedChannel client = new EmbeddedChannel(clientHandler);
    EmbeddedChannel node = new EmbeddedChannel(nodeContext.newHandler(ByteBufAllocator.DEFAULT));
    try {
      while (!client.outboundMessages().isEmpty()) {
        transferMessages(client, node);
        transferMessages(node, client);
      }
      return clientHandler.handshakeFuture();
    } catch (DecoderException _) {
      return clientHandler.handshakeFuture();
    } finally {
      client.finishAndReleaseAll();
      node.finishAndReleaseAll();
    }
  }

  private static void transferMessages(EmbeddedChannel sender, EmbeddedChannel receiver) {
    while (!sender.outboundMessages().isEmpty()) {
      receiver.writeInbound(sender.outboundMessages().remove());
    }
  }
}
