package io.freshpipe.cli.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.Credentials;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class RevokedCertificateTest {
  private static final int REVOKED_ID = 4;

  @Test
  @ExpectedToFail(value = "Clients receive no revocations", withExceptions = AssertionError.class)
  void clientRefusesTheCertificateOfARevokedNode(@TempDir Path directory) throws IOException {
    ClusterSecrets secrets = new ClusterSecrets(directory);
    secrets.generateSecrets("test");
    for (int nodeId = 1; nodeId <= REVOKED_ID; nodeId++) {
      secrets.issueNodeFiles("test", nodeId, "localhost");
    }
    Path nodeDirectory = secrets.getNodeDirectory(REVOKED_ID);
    SslContext nodeContext =
        SslContextBuilder.forServer(
                nodeDirectory.resolve("node.pem").toFile(),
                nodeDirectory.resolve("node.key").toFile())
            .sslProvider(SslProvider.JDK)
            .build();
    secrets.revokeNode(REVOKED_ID);

    SslHandler clientHandler =
        Credentials.NONE
            .withCaFile(directory.resolve("ca.pem"))
            .createSslContext(SslProvider.JDK)
            .newHandler(ByteBufAllocator.DEFAULT, "localhost", 1);
    EmbeddedChannel client = new EmbeddedChannel(clientHandler);
    EmbeddedChannel node = new EmbeddedChannel(nodeContext.newHandler(ByteBufAllocator.DEFAULT));
    try {
      while (!client.outboundMessages().isEmpty()) {
        transferMessages(client, node);
        transferMessages(node, client);
      }

      assertThat(clientHandler.handshakeFuture().isSuccess()).isFalse();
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
