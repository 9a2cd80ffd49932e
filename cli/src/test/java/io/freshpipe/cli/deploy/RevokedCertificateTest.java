package io.freshpipe.cli.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.client.Credentials;
import io.freshpipe.server.config.SecurityFiles;
import io.freshpipe.server.security.NodeTls;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class RevokedCertificateTest {
  private static final int REVOKED_ID = 4;

  @TempDir private Path directory;
  private ClusterSecrets secrets;

  @BeforeEach
  void generateSecrets() throws IOException {
    secrets = new ClusterSecrets(directory);
    secrets.generateSecrets("test");
    for (int nodeId = 1; nodeId <= REVOKED_ID; nodeId++) {
      secrets.issueNodeFiles("test", nodeId, "localhost");
    }
  }

  @Test
  void clientWithTheNewCaFileRefusesOnlyTheRevokedNode() throws IOException {
    SslContext revokedNode = createNodeContext(REVOKED_ID);
    revokeNode();

    assertThat(runHandshake(revokedNode, createClientContext()).isSuccess()).isFalse();
    assertThat(runHandshake(createNodeContext(1), createClientContext()).isSuccess()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "A revocation changes neither the client's file nor the revoked node's handshake",
      withExceptions = AssertionError.class)
  void clientWithAnOldCaFileRefusesTheRevokedNode() throws IOException {
    SslContext revokedNode = createNodeContext(REVOKED_ID);
    SslContext oldClient = createClientContext();
    revokeNode();

    assertThat(runHandshake(revokedNode, oldClient).isSuccess()).isFalse();
  }

  @Test
  void clientWithAnOldCaFileAcceptsRenewedNodes() throws IOException {
    SslContext oldClient = createClientContext();
    for (int count = 0; count < ClusterSecrets.MAX_LINK_COUNT; count++) {
      revokeNode();
    }

    assertThat(runHandshake(createNodeContext(1), oldClient).isSuccess()).isTrue();
  }

  @Test
  void caFileWithAnEarlierReleasesRevocationNeedsARotation() throws IOException {
    Files.writeString(
        secrets.getCaFile(),
        "# revoked: CN=node-4,O=test\n" + Files.readString(secrets.getCaFile()));
    assertThatThrownBy(this::createClientContext).hasMessageContaining("revoke-node");

    revokeNode();
    assertThat(runHandshake(createNodeContext(1), createClientContext()).isSuccess()).isTrue();
  }

  @Test
  void nodeKeepsItsCertificateUntilTheMatchingKeyArrives() throws IOException {
    Path node = secrets.getNodeDirectory(1);
    Path keyFile = node.resolve("node.key");
    NodeTls tls =
        new NodeTls(
            new SecurityFiles(
                node.resolve("ca.pem"),
                node.resolve("node.pem"),
                keyFile,
                node.resolve("tokens.yaml")),
            "test",
            1,
            _ -> false);
    SslContext ownClient = tls.getClientContext();
    SslContext unrenewedPeer = createNodeContext(2);
    String oldKey = Files.readString(keyFile);
    revokeNode();
    String newKey = Files.readString(keyFile);

    Files.writeString(keyFile, oldKey);
    tls.reloadCertificates();
    assertThat(tls.hasReloadFailed()).isTrue();

    Files.writeString(keyFile, newKey);
    tls.reloadCertificates();
    assertThat(tls.hasReloadFailed()).isFalse();
    assertThat(runHandshake(unrenewedPeer, ownClient).isSuccess()).isTrue();
  }

  private void revokeNode() throws IOException {
    secrets.revokeNode(REVOKED_ID, secrets.findHighestNodeId());
    secrets.issueNodeFiles("test", 1, "localhost");
  }

  private SslContext createNodeContext(int nodeId) throws IOException {
    Path node = secrets.getNodeDirectory(nodeId);
    return SslContextBuilder.forServer(
            node.resolve("node.pem").toFile(), node.resolve("node.key").toFile())
        .sslProvider(SslProvider.JDK)
        .build();
  }

  private SslContext createClientContext() {
    return Credentials.NONE.withCaFile(secrets.getCaFile()).createSslContext(SslProvider.JDK);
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
