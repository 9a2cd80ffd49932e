package io.freshpipe.cli.api;

import static org.awaitility.Awaitility.await;

import io.freshpipe.cli.cluster.LocalCluster;
import io.freshpipe.cli.deploy.ClusterLayout;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.server.config.NodeConfigFile;
import io.freshpipe.server.objects.ObjectStores;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;

/** A SeaweedFS process that serves S3 on loopback ports, with one bucket. */
final class S3Fixture implements AutoCloseable {
  private final Path directory;
  private final int basePort = LocalCluster.findFreeBasePort(ClusterLayout.MIN_NODE_COUNT);
  private Process process;

  S3Fixture(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    Files.writeString(
        directory.resolve("identities.json"),
        """
        {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
          "credentials": [{"accessKey": "test", "secretKey": "test-secret"}]}]}
        """);
    Files.writeString(
        directory.resolve("s3.yaml"), "{access_key_id: test, secret_access_key: test-secret}");
  }

  static boolean isInstalled() {
    return Stream.of(System.getenv("PATH").split(":", -1))
        .anyMatch(entry -> Files.isExecutable(Path.of(entry, "weed")));
  }

  String formatNodeConfig() {
    return "object_store: {url: 's3://history/test', endpoint: 'http://127.0.0.1:%d', region: us-east-1, credentials_file: '%s'}\n"
        .formatted(basePort, directory.resolve("s3.yaml"));
  }

  ObjectStore openStore() throws IOException {
    return ObjectStores.openStore(
        NodeConfigFile.readObjectStore(
            Files.writeString(directory.resolve("store.yaml"), formatNodeConfig())));
  }

  void enableVersioning() {
    try (S3Client client =
        S3Client.builder()
            .defaultsMode(DefaultsMode.STANDARD)
            .region(Region.US_EAST_1)
            .endpointOverride(URI.create("http://127.0.0.1:" + basePort))
            .forcePathStyle(true)
            .credentialsProvider(() -> AwsBasicCredentials.create("test", "test-secret"))
            .build()) {
      client.putBucketVersioning(
          request ->
              request
                  .bucket("history")
                  .versioningConfiguration(
                      versioning -> versioning.status(BucketVersioningStatus.ENABLED)));
    }
  }

  void startServer() throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "server",
                "-s3",
                "-dir=.",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-s3.config=identities.json",
                "-s3.port.iceberg=0",
                "-s3.localSocket=s3.sock",
                "-filer.localSocket=filer.sock"));
    List<String> services = List.of("s3", "master", "volume", "filer");
    for (int index = 0; index < services.size(); index++) {
      int port = basePort + index / 2 * ClusterLayout.PORT_STRIDE + index % 2 * 2;
      command.add("-" + services.get(index) + ".port=" + port);
      command.add("-" + services.get(index) + ".port.grpc=" + (port + 1));
    }
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("weed.log").toFile())
            .start();
    // An administrator's first write creates the bucket.
    ObjectStore store = openStore();
    await()
        .atMost(Duration.ofSeconds(90))
        .ignoreExceptions()
        .untilAsserted(() -> store.writeObject("ready", new byte[1]));
  }

  @Override
  public void close() {
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
  }
}
