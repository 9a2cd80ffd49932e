package io.freshpipe.cli.api;

import static io.freshpipe.cli.api.ClusterFixture.createPayment;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshpipe.cli.cluster.ClusterOptions;
import io.freshpipe.cli.cluster.LocalCluster;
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
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.chrome.ChromeDriver;

/** The dashboard in a browser, and the metrics under promtool, on node processes. */
class MonitoringIntegrationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String MARKUP = "<img src=x onerror=alert(1)>";

  @TempDir Path directory;
  private ChromeDriver browser;

  @Test
  void dashboardShowsClusterFaultsAndKeys() throws Exception {
    browser = Browser.startChromium(directory.resolve("profile"));
    try (ClusterFixture fixture = new ClusterFixture(directory)) {
      fixture.startCluster();
      fixture.writePayments(
          createPayment("e-1", System.currentTimeMillis(), MARKUP)
              .put("status", MARKUP)
              .put("amount", Long.MAX_VALUE));
      browser.get(fixture.getCluster().getNode(1).httpUrl());
      waitForText("verdict", "Within budget");
      waitForText("stages", "leader", "processor", "left");
      waitForText("views", "cards", "READY");
      assertThat(browser.findElements(By.cssSelector("#heat-map div")))
          .hasSize(ClusterFixture.PARTITION_COUNT);

      browser.findElement(By.id("lookup-key")).sendKeys(MARKUP, Keys.ENTER);
      waitForText("lookup-result", "FRESH", '"' + MARKUP + '"', Long.toString(Long.MAX_VALUE));
      assertThat(browser.findElements(By.cssSelector("main img"))).isEmpty();

      fixture.callRoute(
          2,
          "POST",
          "/v1/faults",
          "{\"stage\":\"index\",\"partition\":4,\"delay_ms\":20000,\"duration_ms\":20000}");
      waitForText("verdict", "1 of 6 partitions");
      waitForText("stage-subject", "partition 4");
      waitForText("stages", "over budget");
      assertThat(browser.findElement(By.cssSelector("#heat-map .level-4")).getText())
          .isEqualTo("4");

      fixture.getCluster().killNode(1);
      waitForText("verdict", "No current status");
    } finally {
      browser.quit();
    }
  }

  @Test
  void dashboardAsksForTokenUntilOneIsValid() throws Exception {
    browser = Browser.startChromium(directory.resolve("profile"));
    LocalCluster cluster =
        LocalCluster.createCluster(
            directory.resolve("cluster"),
            ClusterOptions.createDefault(3, 3, LocalCluster.findFreeBasePort(3)).withTls(true));
    try {
      cluster.startAllNodes();
      browser.get(cluster.getNode(1).httpUrl());
      waitForText("token-message", "Enter a token");
      browser.findElement(By.id("token")).sendKeys("wrong", Keys.ENTER);
      waitForText("token-message", "refused");
      browser
          .findElement(By.id("token"))
          .sendKeys(
              Files.readString(cluster.getSecrets().getTokenFile("read")).strip(), Keys.ENTER);
      waitForText("verdict", "Within budget");
    } finally {
      cluster.killAllNodes();
      browser.quit();
    }
  }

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

  private void waitForText(String elementId, String... expectedTexts) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(browser.findElement(By.id(elementId)).getText())
                    .contains(expectedTexts));
  }
}
