package io.freshpipe.cli.api;

import static io.freshpipe.cli.api.ClusterFixture.createPayment;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The metrics and alert rules under promtool, on node processes. */
class MonitoringIntegrationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @TempDir Path directory;

  @Test
  void metricsPassPromtoolAndCoverAlertsWithoutKeys() throws Exception {
    String promtool = Browser.requireProgram("promtool").getPath();
    Path rules = Path.of("../distribution/prometheus/alerts.yaml");
    List<String> alertMetrics =
        Pattern.compile("freshpipe_\\w+")
            .matcher(Files.readString(rules))
            .results()
            .map(MatchResult::group)
            .map(name -> "# TYPE " + name + " ")
            .toList();
    try (ClusterFixture fixture = new ClusterFixture(directory)) {
      fixture.startCluster();
      fixture.runSuccessfully(
          "apply", fixture.writeFile("sources.yaml", "streams: {payments: {sources: [east]}}"));
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                fixture.writePayments(
                    IntStream.range(0, 100)
                        .mapToObj(
                            index ->
                                createPayment(
                                        "e-" + System.nanoTime(),
                                        System.currentTimeMillis(),
                                        "secret-" + index)
                                    .put("status", "secret")
                                    .put("secret_field", 1))
                        .toArray());
                assertThat(fixture.getText(1, "/metrics")).contains(alertMetrics);
              });
      checkKafkaMetrics(fixture);
      String metrics = fixture.getText(1, "/metrics");
      assertThat(metrics).doesNotContain("secret");
      assertThat(Files.readString(Path.of(fixture.getCluster().getNode(1).logFile())))
          .doesNotContain("secret");
      checkCommand(
          new ProcessBuilder(promtool, "check", "metrics")
              .redirectInput(Path.of(fixture.writeFile("metrics.txt", metrics)).toFile()));
    }
    checkCommand(new ProcessBuilder(promtool, "check", "rules", "--lint-fatal", rules.toString()));
    checkCommand(
        new ProcessBuilder(
            promtool, "test", "rules", rules.resolveSibling("alerts-test.yaml").toString()));
  }

  private static void checkKafkaMetrics(ClusterFixture fixture) throws Exception {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", fixture.getCluster().getNode(1).kafkaAddress()),
            new StringSerializer(),
            new StringSerializer())) {
      String event =
          createPayment("k-1", System.currentTimeMillis(), "secret").put("extra", 1).toString();
      producer.send(new ProducerRecord<>("payments", event)).get();
    }
    assertThat(
            fixture.getText(1, "/metrics")
                + fixture.getText(2, "/metrics")
                + fixture.getText(3, "/metrics"))
        .contains(
            "freshpipe_kafka_requests_total{api=\"Produce\"}",
            "freshpipe_kafka_unknown_fields_total{stream=\"payments\"}");
  }

  private static void checkCommand(ProcessBuilder command) throws Exception {
    Process process = command.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as("%s: %s", command.command(), output).isZero();
  }
}
