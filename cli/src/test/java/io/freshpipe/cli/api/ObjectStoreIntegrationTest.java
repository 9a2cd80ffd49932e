package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.freshpipe.cli.Main;
import io.freshpipe.cli.cluster.ClusterOptions;
import io.freshpipe.cli.cluster.LocalCluster;
import io.freshpipe.cli.cluster.LocalNode;
import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.server.disk.DirectoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/** Node processes with a directory or a real S3 server as their object store. */
class ObjectStoreIntegrationTest {
  @TempDir Path directory;

  @Test
  void directoryStoreKeepsTheContract() throws IOException {
    assertStoreContract(new DirectoryStore(directory.resolve("store")));
  }

  @Test
  void clusterRestoresFromDirectory() throws Exception {
    assertClusterRestores(
        "object_store: {url: 'file://" + directory.resolve("store") + "'}\n", false);
  }

  @Test
  void clusterRestoresLatestFromS3() throws Exception {
    assumeTrue(S3Fixture.isInstalled(), "SeaweedFS is not installed");
    try (S3Fixture server = new S3Fixture(directory.resolve("s3"))) {
      server.startServer();
      assertStoreContract(server.openStore());
      assertClusterRestores(server.formatNodeConfig(), true);
      assertVersionsAreDeleted(server);
    }
  }

  private static void assertVersionsAreDeleted(S3Fixture server) throws IOException {
    ObjectStore store = server.openStore();
    store.writeObject("v/unversioned", new byte[1]);
    assertThat(store.listNoncurrentVersions("v")).isEmpty();
    server.enableVersioning();
    for (String key : List.of("v/deleted", "v/deleted", "v/kept", "v/kept")) {
      store.writeObject(key, new byte[1]);
    }
    store.deleteObject("v/deleted");
    store.deleteObject("v/unversioned");

    // Four objects and two delete markers.
    List<ObjectStore.Version> versions = store.listNoncurrentVersions("v");
    assertThat(versions).hasSize(6);
    for (ObjectStore.Version version : versions) {
      store.deleteVersion(version);
      assertThat(store.listObjects("v")).noneMatch(object -> object.name().equals("v/deleted"));
    }
    assertThat(store.listObjects("v")).containsExactly(new FileStore.FileInfo("v/kept", 1));
    assertThat(store.listNoncurrentVersions("v")).isEmpty();
  }

  private static void assertStoreContract(ObjectStore store) throws IOException {
    byte[] contents = new byte[11 << 20];
    new SplittableRandom(1).nextBytes(contents);
    for (String key : List.of("a/b/large", "a/unpublished")) {
      try (FileStore.Writer writer = store.createObject(key)) {
        for (int start = 0; start < contents.length; start += 1 << 20) {
          writer.write(contents, start, 1 << 20);
        }
        if (key.endsWith("large")) {
          writer.publish();
        }
      }
    }
    store.writeObject("ab/small", new byte[] {1, 2, 3});

    assertThat(store.listObjects("a"))
        .containsExactly(new FileStore.FileInfo("a/b/large", contents.length));
    assertThat(Arrays.mismatch(store.readObject("a/b/large"), contents)).isEqualTo(-1);
    assertThat(store.readRange("ab/small", 1, 1)).containsExactly(2);
    assertThat(store.readRange("ab/small", 1, 10)).containsExactly(2, 3);
    assertThat(store.readRange("ab/small", 5, 1)).isEmpty();
    store.deleteObject("ab/small");
    store.deleteObject("ab/small");
    assertThat(store.listObjects("ab")).isEmpty();
    assertThatThrownBy(() -> store.readObject("ab/small"))
        .isInstanceOf(ObjectStore.MissingObjectException.class);
  }

  private void assertClusterRestores(String nodeConfig, boolean usesLatest) throws Exception {
    ObjectNode first = ClusterFixture.createPayment("e1", System.currentTimeMillis(), "c1");
    ObjectNode second = ClusterFixture.createPayment("e2", System.currentTimeMillis(), "c1");
    String backupId;
    String sessionOption;
    try (ClusterFixture original = new ClusterFixture(directory.resolve("original"), nodeConfig)) {
      original.startCluster();
      original.writePayments(first);
      backupId =
          original
              .runSuccessfully("backup", "create", "--json")
              .parseJson()
              .path("backup_id")
              .asString();
      original.writePayments(second);
      sessionOption =
          ",\"session_token\":" + original.readCard(1, "c1", "").json().path("session_token");
      original.runSuccessfully(
          "backup",
          "delete",
          original.callRoute(1, "POST", "/v1/backups", "").json().path("backup_id").asString());
      assertThat(original.callRoute(2, "GET", "/v1/backups", "").json().findValuesAsString("state"))
          .containsExactlyInAnyOrder("COMPLETE", "CONTINUOUS");
      assertThat(original.runCommand("backup", "delete", "../x").errors())
          .contains("no complete backup", backupId);
    }

    Path configFile = Files.writeString(directory.resolve("node.yaml"), nodeConfig);
    assertThat(
            Main.createCommandLine()
                .execute("backup", "verify", backupId, "--config=" + configFile))
        .isZero();

    Path restoredDirectory = directory.resolve("restored");
    if (!usesLatest) {
      ClusterOptions options =
          ClusterOptions.createDefault(
                  3, ClusterFixture.PARTITION_COUNT, LocalCluster.findFreeBasePort(3))
              .withNodeConfig(nodeConfig);
      for (LocalNode node :
          LocalCluster.createCluster(restoredDirectory, options, (_, _) -> {}).getNodes()) {
        assertThat(
                Main.createCommandLine()
                    .execute("restore", "--config", node.configFile(), "--backup", backupId))
            .isZero();
      }
    }
    String[] arguments = {
      "cluster",
      "up",
      "--data-dir=" + restoredDirectory,
      "--base-port=" + LocalCluster.findFreeBasePort(3),
      "--node-config=" + configFile,
      "--backup=latest"
    };
    int exitCode = usesLatest ? Main.createCommandLine().execute(arguments) : 0;
    try (ClusterFixture restored =
        new ClusterFixture(directory, LocalCluster.openCluster(restoredDirectory))) {
      assertThat(exitCode).isZero();
      restored.startNodes();
      assertThat(restored.readFeatures("c1").path("count_1d").asInt())
          .isEqualTo(usesLatest ? 2 : 1);
      assertThat(restored.readCard(1, "c1", sessionOption).json().toString())
          .contains("CLUSTER_RESTORED");
      assertThat(restored.writePayments(first, second))
          .containsExactly("DUPLICATE", usesLatest ? "DUPLICATE" : "ACCEPTED");
    }
  }
}
