package io.freshpipe.cli.api;

import static io.freshpipe.cli.api.ClusterFixture.createPayment;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.freshpipe.cli.cluster.ClusterOptions;
import io.freshpipe.cli.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.interactions.Actions;

/** The dashboard in a browser, and the status that it shows, on node processes. */
class DashboardIntegrationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration TWO_REFRESHES = Duration.ofMillis(2200);
  private static final String MARKUP = "<img src=x onerror=alert(1)>";

  @TempDir Path directory;
  private ChromeDriver browser;
  private ClusterFixture fixture;

  @BeforeEach
  void startBrowser() {
    browser = Browser.startChromium(directory.resolve("profile"));
  }

  @AfterEach
  void stopProcesses() throws Exception {
    if (fixture != null) {
      fixture.close();
    }
    if (browser != null) {
      browser.quit();
    }
  }

  @Test
  void showsKeysAndPartitionsAndStaysUsableDuringRefreshes() throws Exception {
    openDashboard();
    waitForText("stages", "leader", "processor", "left");
    waitForText("views", "cards", "READY");
    checkLookups();
    checkClickAndSelection();
    checkRefusedReads();
    checkKeyboardAndSlowNode();
    assertThat(
            browser.executeAsyncScript(
                "import('./dashboard/format.js').then(module => arguments[0]([2001, 145000, 601000].map(module.formatDuration)))"))
        .isEqualTo(List.of("2.01 s", "145 s", "11 min"));
  }

  @Test
  void namesLaggingSourcesBlockedProducersAndLostNodes() throws Exception {
    openDashboard();
    checkLaggingSource();
    checkBlockedProducers();

    fixture.getCluster().killNode(3);
    waitForText("problems", "Node 3: down");
    fixture.getCluster().killNode(2);
    waitForText("summary", "Nodes up\n1\nof 3, 1 unknown");
    fixture.getCluster().killNode(1);
    waitForText("verdict", "No current status");
    waitForText("problems", "does not answer");
  }

  @Test
  void asksForATokenUntilOneIsValidAndUsesItForTheMetrics() throws Exception {
    LocalCluster cluster =
        LocalCluster.createCluster(
            directory.resolve("cluster"),
            ClusterOptions.createDefault(3, 3, LocalCluster.findFreeBasePort(3)).withTls(true));
    try {
      cluster.startAllNodes();
      browser.get(cluster.getNode(1).httpUrl());
      waitForText("token-message", "Enter a token");
      await().during(Duration.ofMillis(3500)).until(() -> getText("problems").isEmpty());
      browser.findElement(By.id("token")).sendKeys("wrong", Keys.ENTER);
      waitForText("token-message", "refused");
      browser
          .findElement(By.id("token"))
          .sendKeys(
              Files.readString(cluster.getSecrets().getTokenFile("read")).strip(), Keys.ENTER);
      waitForText("verdict", "Within budget");
      waitForText("next-step", "freshpipe apply");
      browser.findElement(By.id("token-link")).click();
      browser.findElement(By.id("token")).sendKeys(Keys.ESCAPE);
      browser.findElement(By.id("token-link")).click();
      String adminToken = Files.readString(cluster.getSecrets().getTokenFile("admin")).strip();
      browser.findElement(By.id("token")).sendKeys(adminToken, Keys.ENTER);
      await()
          .until(
              () ->
                  adminToken.equals(
                      browser.executeScript("return sessionStorage['freshpipe-token']")));
      browser.findElement(By.id("metrics-link")).click();
      waitForText("metrics-text", "freshpipe_replicas");
    } finally {
      cluster.killAllNodes();
    }
  }

  private void openDashboard() throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.startCluster();
    browser.get(fixture.getCluster().getNode(1).httpUrl());
    waitForText("verdict", "Within budget");
  }

  private void checkLookups() throws Exception {
    fixture.writePayments(
        createPayment("e-1", System.currentTimeMillis(), MARKUP)
            .put("status", MARKUP)
            .put("amount", Long.MAX_VALUE));
    browser.executeScript(
        """
        const send = fetch;
        const released = new Promise((resolve) => (window.releaseSlowRead = resolve));
        window.fetch = (path, options) => options.body?.includes("slow") ? released.then(() => send(path, options)) : send(path, options);
        """);
    lookUpKey("slow ");
    waitForText("lookup-result", "Reading", "\"slow \"");
    lookUpKey(MARKUP);
    waitForText(
        "lookup-result", "Read at", "last_status \"" + MARKUP + '"', Long.toString(Long.MAX_VALUE));
    browser.executeScript("releaseSlowRead()");
    waitForText("lookup-result", "s old");
    assertThat(getText("lookup-result"))
        .contains(Long.toString(Long.MAX_VALUE))
        .doesNotContain("FRESH", "slow");
    assertThat(browser.findElements(By.cssSelector("main img"))).isEmpty();
  }

  private void checkClickAndSelection() {
    WebElement button = browser.findElement(By.cssSelector("#oldest-partitions button"));
    new Actions(browser).clickAndHold(button).perform();
    String partition = button.getDomProperty("value");
    browser.executeScript("getSelection().selectAllChildren(document.querySelector('#views td'))");
    await()
        .during(TWO_REFRESHES)
        .until(
            () ->
                browser
                    .executeScript("return getSelection().toString()")
                    .toString()
                    .startsWith("cards"));
    new Actions(browser).release().perform();
    waitForText("stage-subject", "partition " + partition + ", selected");
    new Actions(browser).click().moveToLocation(0, 0).perform();
  }

  /** With a delay of 500 ms, {@code latest} reads time out while every age is within the budget. */
  private void checkRefusedReads() throws Exception {
    delayIndexes(500);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              fixture.readCard(2, "c-1", "");
              assertThat(getText("problems")).contains("of the HTTP reads were refused");
            });
    delayIndexes(3000);
    waitForText("problems", "in the index of nodes 1, 2, 3; no replica is within it");
    delayIndexes(0);
    waitForText("verdict", "Within budget");
  }

  private void delayIndexes(int delayMillis) throws Exception {
    String fault =
        "{\"stage\":\"index\",\"delay_ms\":%d,\"duration_ms\":60000}".formatted(delayMillis);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      assertThat(fixture.callRoute(nodeId, "POST", "/v1/faults", fault).status()).isEqualTo(200);
    }
  }

  private void checkKeyboardAndSlowNode() throws Exception {
    browser.findElement(By.cssSelector("#heat-map button")).sendKeys(Keys.ARROW_RIGHT);
    new Actions(browser).sendKeys(Keys.ARROW_RIGHT, Keys.ENTER).perform();
    waitForText("stage-subject", "partition 2, selected");
    new Actions(browser).sendKeys(Keys.ENTER, Keys.TAB).perform();
    WebElement focused = browser.switchTo().activeElement();
    String partition = focused.getDomProperty("value");
    fixture.callRoute(
        2,
        "POST",
        "/v1/faults",
        "{\"stage\":\"index\",\"partition\":"
            + partition
            + ",\"delay_ms\":40000,\"duration_ms\":40000}");
    waitForText("problems", "Partition " + partition + ": over budget in the index of node 2");
    waitForText("stages", "over budget");
    assertThat(browser.switchTo().activeElement()).isEqualTo(focused);
    assertThat(focused.getDomAttribute("class")).isEqualTo("bad");
    assertThat(browser.findElement(By.cssSelector("#heat-map .level-4")).getText())
        .isEqualTo(partition);
  }

  private void checkLaggingSource() throws Exception {
    fixture.runSuccessfully(
        "apply", fixture.writeFile("sources.yaml", "streams: {payments: {sources: [east]}}"));
    waitForText("problems", "Source payments/east has not reported");
    String route = "/v1/streams/payments/sources/east/";
    fixture.callRoute(
        1,
        "POST",
        route + "watermark",
        "{\"event_time\":%d,\"barrier\":%s}"
            .formatted(
                System.currentTimeMillis() - 145_000,
                fixture.callRoute(1, "GET", route + "barrier", "").json().path("barrier")));
    waitForText("problems", "s behind in all partitions");
    await()
        .untilAsserted(
            () ->
                assertThat(getText("summary"))
                    .containsPattern("Oldest context\n1[4-9]\\d s\nsource payments/east"));
  }

  private void checkBlockedProducers() throws Exception {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      fixture.callRoute(
          nodeId,
          "POST",
          "/v1/faults",
          "{\"stage\":\"log\",\"delay_ms\":60000,\"duration_ms\":60000}");
    }
    String event = createPayment("e-1", System.currentTimeMillis(), "c-1").toString();
    KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                fixture.getCluster().getNode(1).kafkaAddress(),
                "client.id",
                MARKUP),
            new StringSerializer(),
            new StringSerializer());
    try {
      var _ = producer.send(new ProducerRecord<>("payments", event));
      assertThat(
              fixture
                  .callRoute(2, "POST", "/v1/streams/payments/events?timeout_ms=2000", event)
                  .status())
          .isEqualTo(503);
      waitForText("problems", "HTTP writes to payments have been blocked", "did not acknowledge");
      waitForText("problems", "Kafka writes to payments from " + MARKUP);
      assertThat(fixture.runSuccessfully("status").output())
          .contains("CRITICAL: Kafka writes to payments");
      assertThat(
              fixture.getText(1, "/metrics")
                  + fixture.getText(2, "/metrics")
                  + fixture.getText(3, "/metrics"))
          .containsPattern("producer_blocked_seconds\\{protocol=\"kafka\"} [1-9]");
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  private void lookUpKey(String key) {
    browser.findElement(By.id("lookup-key")).clear();
    browser.findElement(By.id("lookup-key")).sendKeys(key, Keys.ENTER);
  }

  private String getText(String elementId) {
    return browser.findElement(By.id(elementId)).getText();
  }

  private void waitForText(String elementId, String... expectedTexts) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(getText(elementId)).contains(expectedTexts));
  }
}
