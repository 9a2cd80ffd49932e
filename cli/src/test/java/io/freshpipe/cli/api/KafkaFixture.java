package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshpipe.cli.cluster.LocalCluster;
import io.freshpipe.cli.deploy.ClusterSecrets;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import tools.jackson.databind.json.JsonMapper;

/**
 * A real broker and schema registry on loopback. Nodes reach the broker with TLS and SASL, and
 * tests without.
 */
final class KafkaFixture implements AutoCloseable {
  private static final String LOGIN_MODULE =
      "org.apache.kafka.common.security.plain.PlainLoginModule required";
  private static final String JAVA =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();

  final Process broker;
  final Process registry;
  final Admin admin;
  private final Path directory;
  private final int basePort = LocalCluster.findFreeBasePort(3);
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  KafkaFixture(Path directory) throws Exception {
    this.directory = Files.createDirectories(directory);
    new ClusterSecrets(directory).generateSecrets("kafka");
    new ClusterSecrets(directory).issueNodeFiles("kafka", 1, "127.0.0.1");
    Files.writeString(
        directory.resolve("broker.pem"),
        Files.readString(directory.resolve("node-1/node.key"))
            + Files.readString(directory.resolve("node-1/node.pem")));
    Files.writeString(
        directory.resolve("broker.properties"),
        """
        process.roles=broker,controller
        node.id=0
        listeners=PLAINTEXT://127.0.0.1:%d,SASL_SSL://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d
        controller.quorum.voters=0@127.0.0.1:%<d
        controller.listener.names=CONTROLLER
        log.dirs=data
        log.cleaner.backoff.ms=200
        log.cleaner.dedupe.buffer.size=2097152
        listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL,CONTROLLER:PLAINTEXT
        ssl.keystore.type=PEM
        ssl.keystore.location=broker.pem
        sasl.enabled.mechanisms=PLAIN
        listener.name.sasl_ssl.plain.sasl.jaas.config=%s user_freshpipe="secret";
        auto.create.topics.enable=false
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        transaction.state.log.num.partitions=1
        """
            .formatted(basePort, basePort + 1, basePort + 2, LOGIN_MODULE));
    String classPath = System.getProperty("java.class.path");
    assertThat(
            startJava(
                    "-cp",
                    classPath,
                    "kafka.tools.StorageTool",
                    "format",
                    "--cluster-id=ZnJlc2hwaXBlLXRlc3RzIQ",
                    "-c",
                    "broker.properties")
                .waitFor())
        .isZero();
    assertThat(
            startProcess(List.of("tar", "xzf", System.getProperty("registry.archive"))).waitFor())
        .isZero();
    broker = startJava("-cp", classPath, "kafka.Kafka", "broker.properties");
    registry =
        startJava(
            "-Dquarkus.http.host=127.0.0.1",
            "-Dquarkus.http.port=" + (basePort + 3),
            "-jar",
            Path.of(System.getProperty("registry.archive"))
                .getFileName()
                .toString()
                .replace("all.tar.gz", "runner.jar"));
    admin = Admin.create(Map.<String, Object>of("bootstrap.servers", getAddress()));
  }

  String getAddress() {
    return "127.0.0.1:" + basePort;
  }

  /** Returns the cluster {@code main}, and {@code wrong_password}. */
  String createNodeConfig() {
    return "kafka_clusters:\n"
        + formatCluster("main", "secret")
        + formatCluster("wrong_password", "guess");
  }

  private String formatCluster(String name, String password) {
    return """
          %s:
            schema_registry_url: %s
            properties:
              bootstrap.servers: 127.0.0.1:%d
              security.protocol: SASL_SSL
              ssl.truststore.type: PEM
              ssl.truststore.location: %s
              sasl.mechanism: PLAIN
              sasl.jaas.config: %s username="freshpipe" password="%s";
        """
        .formatted(
            name,
            getRegistryUrl(),
            basePort + 1,
            directory.resolve("ca.pem"),
            LOGIN_MODULE,
            password);
  }

  void createTopic(String name, int partitionCount) throws Exception {
    admin.createTopics(List.of(new NewTopic(name, partitionCount, (short) 1))).all().get();
    // Waits for the leaders. An idempotent producer never recovers if only its first batch is
    // refused.
    await()
        .ignoreExceptions()
        .until(
            () ->
                admin
                    .listOffsets(
                        IntStream.range(0, partitionCount)
                            .boxed()
                            .collect(
                                Collectors.toMap(
                                    index -> new TopicPartition(name, index),
                                    _ -> OffsetSpec.latest())))
                    .all()
                    .get(),
            Objects::nonNull);
  }

  /**
   * Returns the schema's id. Each reference is a subject's first version, under the subject's name.
   */
  int registerSchema(String subject, String type, String text, String... references) {
    String body =
        JsonMapper.shared()
            .writeValueAsString(
                Map.of(
                    "schemaType",
                    type,
                    "schema",
                    text,
                    "references",
                    Stream.of(references)
                        .map(name -> Map.of("name", name, "subject", name, "version", 1))
                        .toList()));
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(getRegistryUrl() + "/subjects/" + subject + "/versions"))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    HttpResponse<String> response =
        await()
            .atMost(Duration.ofMinutes(2))
            .ignoreExceptions()
            .until(
                () -> http.send(request, HttpResponse.BodyHandlers.ofString()), Objects::nonNull);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return JsonMapper.shared().readTree(response.body()).path("id").asInt();
  }

  void sendSignal(Process process, String signal) throws Exception {
    assertThat(startProcess(List.of("sh", "-c", "kill -" + signal + " " + process.pid())).waitFor())
        .isZero();
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    http.shutdownNow();
    broker.destroyForcibly().onExit().join();
    registry.destroyForcibly().onExit().join();
  }

  private String getRegistryUrl() {
    return "http://127.0.0.1:" + (basePort + 3) + "/apis/ccompat/v6";
  }

  private Process startJava(String... arguments) throws IOException {
    return startProcess(
        Stream.concat(Stream.of(JAVA, "-Xmx512m", "-XX:TieredStopAtLevel=1"), Stream.of(arguments))
            .toList());
  }

  private Process startProcess(List<String> command) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve("servers.log").toFile()));
    builder.environment().put("ENABLE_SENTRY", "false");
    return builder.start();
  }

  /** Produces to a broker, or to a node's Kafka port, at {@code address}. */
  static void sendValues(String address, String topic, String... values) throws Exception {
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", address, "linger.ms", 100),
            new StringSerializer(),
            new StringSerializer())) {
      for (var result :
          Stream.of(values)
              .map(value -> producer.send(new ProducerRecord<>(topic, "key", value)))
              .toList()) {
        result.get();
      }
    }
  }
}
