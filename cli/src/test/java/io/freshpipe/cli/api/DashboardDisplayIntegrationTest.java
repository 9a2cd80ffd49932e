package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.chrome.ChromeDriver;

/** How the dashboard displays a node's responses, which each test edits inside the browser. */
class DashboardDisplayIntegrationTest {
  @TempDir static Path directory;
  private static ChromeDriver browser;
  private static ClusterFixture fixture;

  @BeforeAll
  static void startProcesses() throws Exception {
    browser = Browser.startChromium(directory.resolve("profile"));
    fixture = new ClusterFixture(directory);
    fixture.startCluster();
  }

  @AfterAll
  static void stopProcesses() throws Exception {
    if (fixture != null) {
      fixture.close();
    }
    if (browser != null) {
      browser.quit();
    }
  }

  @BeforeEach
  void openDashboard() throws Exception {
    browser.manage().window().setSize(new Dimension(1440, 1100));
    browser.get(fixture.getCluster().getNode(1).httpUrl());
    waitForText("views", "cards");
  }

  @Test
  void partitionsOfALaggingSourceAreOverBudget() {
    editResponses(
        "v1/sources",
        "body.sources = [{stream: 'payments', source: 'east', age_ms: 1500, over_budget: true, lagging_partitions: [], has_view: true}]");

    waitForText("summary", "Partitions within budget\n0\n");
    assertThat(browser.findElements(By.cssSelector("#heat-map :not(.level-4, .level-5)")))
        .isEmpty();
    waitForText("stages", "Source payments/east");
    assertThat(browser.findElement(By.id("stages")).getText()).doesNotContain("left");
  }

  @Test
  void silentSourceWithoutAViewAffectsNoPartition() throws Exception {
    String pipeline =
        "streams: {unused: {retention: 1d, fields: {a: string}, keys: {card: a}, sources: [west]}}";
    fixture.runSuccessfully("apply", fixture.writeFile("unused.yaml", pipeline));
    waitForText("sources", "no report");
    waitForText("sources", "none; no view");
    waitForText("summary", "Partitions within budget\n6\n");
  }

  @Test
  void chartHasTheSamplesFromBeforeThePageWasOpened() throws Exception {
    fixture.callRoute(
        2,
        "POST",
        "/v1/faults",
        "{\"stage\": \"index\", \"delay_ms\": 8000, \"duration_ms\": 8000}");
    await()
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(
            () ->
                assertThat(
                        fixture.callRoute(1, "GET", "/v1/ages", "").json().findValues("oldest_ms"))
                    .anyMatch(age -> age.asLong(0) > 2000)
                    .last()
                    .matches(age -> age.asLong(0) < 1000));
    openDashboard();
    await()
        .untilAsserted(
            () ->
                assertThat(browser.findElement(By.id("chart-detail")).getText())
                    .containsPattern("Peak at .*: oldest [\\d.]+ s.* The samples start at"));
  }

  @Test
  void initialLoadWithoutKnownRecordsIsNotDone() {
    editResponses(
        "v1/status",
        "body.topics = [{stream: 'payments', topic: 'unreachable', lag_record_count: 0, loaded_record_count: 0, initial_record_count: 0, expired_record_count: 0}]");

    waitForText("topics", "unreachable");
    assertThat(browser.findElement(By.id("topics")).getText())
        .contains("no records known")
        .doesNotContain("done");
  }

  @Test
  void unknownAgeIsNoPartOfTheLine() {
    editResponses(
        "v1/status", "body.partitions.forEach((partition) => (partition.watermark_age_ms = null))");
    waitForText("chart-detail", "The age was last unknown at");
    assertThat(browser.findElement(By.id("chart-detail")).getText()).containsPattern("oldest \\d");
    await().until(() -> !browser.findElements(By.cssSelector("#age-chart .unknown")).isEmpty());
  }

  @Test
  void ageIsUnknownWhileTheNodeDoesNotAnswer() {
    editResponses("v1/status", "throw new Error()");

    await().until(() -> !browser.findElements(By.cssSelector("#age-chart .unknown")).isEmpty());
  }

  @Test
  void replicaWhoseBoundCanExceedTheBudgetIsNotWithinIt() {
    editResponses(
        "v1/status", "body.partitions.forEach((partition) => (partition.watermark_age_ms = 1400))");

    waitForText("summary", "Partitions within budget\n0\n");
  }

  @Test
  void sourceLimitsTheTimeLeft() {
    editResponses(
        "v1/sources",
        "body.sources = [{stream: 'payments', source: 'east', age_ms: 1700, over_budget: false, lagging_partitions: [], has_view: true}]");

    waitForText("stages", "300 ms left");
    waitForText("stages", "Source payments/east");
  }

  @Test
  void erasureSplitAndRekeyAreListed() throws Exception {
    fixture.runSuccessfully("erase", "card", "listed");
    editResponses(
        "v1/status",
        "body.rekeys = [{stream: 'payments', entity: 'shop', percent: 40}];"
            + " body.split = {phase: 'COPYING', partition_count: 12, finished_count: 2, wait_reason: 'node 3 is down'};"
            + " body.scan_partitions = {'training set of payments with cards v1': 3}");

    waitForText("activity", "Erasures: 1");
    waitForText("activity", "New key shop of payments 40% copied");
    waitForText("activity", "2 of 6 new partitions, COPYING: node 3 is down");
    waitForText("activity", "training set of payments with cards v1 at partition 4 of 6");
    assertThat(fixture.runSuccessfully("status").output()).contains("ERASURE STATE");
  }

  @Test
  void groupValueCanHaveAVerticalBar() {
    editResponses("v1/context", "window.sentKey = JSON.parse(options.body).reads[0].key");
    browser.findElement(By.id("lookup-group")).sendKeys("a\\|b|c\\d");
    browser.findElement(By.id("lookup-key")).sendKeys("c-1", Keys.ENTER);

    await()
        .untilAsserted(
            () ->
                assertThat(browser.executeScript("return window.sentKey"))
                    .isEqualTo(List.of("c-1", "a|b", "c\\d")));
  }

  @Test
  void narrowWindowKeepsViewNamesReadable() {
    browser.manage().window().setSize(new Dimension(390, 700));

    assertThat(
            browser.executeScript("return document.querySelector('#views td').clientWidth > 100"))
        .isEqualTo(true);
    String overlapCheck =
        """
        const boxes = [...document.querySelectorAll('#age-chart text')]
          .filter((label) => label.textContent.includes(':')).map((label) => label.getBoundingClientRect());
        return boxes.length > 1 && boxes.every((box, index) => index === 0 || box.right < boxes[index - 1].left);
        """;
    await().until(() -> Boolean.TRUE.equals(browser.executeScript(overlapCheck)));
  }

  @Test
  void lookupKeepsDoublesAndTextOrderAndSendsRequestFields() {
    editResponses(
        "v1/context",
        """
        window.sentBody = options.body;
        return new Response('{"results": [{"status": "STALE", "staleness_bound_ms": 1799600000000, "features": {"mean": 1000.0}}]}')
        """);
    browser.executeScript("document.getElementById('lookup-key').value = 'a\\u202Ebc'");
    browser.findElement(By.id("lookup-request")).sendKeys("{\"id\": 9007199254740993}", Keys.ENTER);

    waitForText("lookup-result", "mean 1000.0");
    assertThat(browser.findElement(By.id("lookup-result")).getText())
        .contains("a\\u202ebc", "STALE, of unknown age", "bound unknown");
    assertThat(String.valueOf(browser.executeScript("return window.sentBody")))
        .contains("\"request\":{\"id\":9007199254740993}");
  }

  @Test
  void missingExportRoleFailsOnlyTheComparison() {
    editResponses("v1/status", "body.views.push({...body.views[0], version: 9, active: false})");
    editResponses("v1/compare", "return Response.json({error: 'lacks the role'}, {status: 403})");
    browser.executeScript("sessionStorage.setItem('freshpipe-token', 'read')");
    waitForText("version-choice", "v9");

    browser.findElement(By.cssSelector("#version-choice [value='cards:9']")).click();
    browser.findElement(By.id("compare-versions")).click();

    waitForText("version-result", "lacks the role");
    assertThat(browser.findElement(By.id("token-dialog")).isDisplayed()).isFalse();
  }

  @Test
  void comparisonShowsAnExampleWithoutValues() {
    editResponses("v1/status", "body.views.push({...body.views[0], version: 9, active: false})");
    editResponses(
        "v1/compare",
        "return Response.json({versions: [1, 9], keys: 2, added_features: [], removed_features: [],"
            + " features: {ids: {different_keys: 1, different_share: 0.5, example: {key: 'c-7'}}}})");
    waitForText("version-choice", "v9");

    browser.findElement(By.cssSelector("#version-choice [value='cards:9']")).click();
    browser.findElement(By.id("compare-versions")).click();

    waitForText("version-result", "(50.0%)");
    assertThat(browser.findElement(By.id("version-result")).getText()).contains("c-7");
  }

  @Test
  void busiestKeyIsNamedAsText() {
    AtomicInteger eventCount = new AtomicInteger();
    await()
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(
            () -> {
              fixture.writePayments(
                  Stream.generate(
                          () ->
                              ClusterFixture.createPayment(
                                  "e-" + eventCount.incrementAndGet(),
                                  System.currentTimeMillis(),
                                  "<b>hot"))
                      .limit(100)
                      .toArray());
              assertThat(browser.findElement(By.id("activity")).getText())
                  .contains("card=<b>hot", "Busiest partitions");
            });
    assertThat(browser.findElement(By.id("summary")).getText())
        .containsPattern("Live events\n[1-9]");
  }

  @Test
  void inactiveVersionIsShownComparedAndRead() throws Exception {
    fixture.writePayments(
        ClusterFixture.createPayment("compared", System.currentTimeMillis(), "c-9"));
    String pipeline =
        "views: {cards: {version: 2, entity: card, features: {count_1d: {stream: payments, function: sum, value: 4711, window: 1d}}}}";
    fixture.runSuccessfully("apply", fixture.writeFile("v2.yaml", pipeline), "--wait");
    openDashboard();
    browser.findElement(By.cssSelector("#version-choice [value='cards:2']")).click();
    browser.findElement(By.id("show-definition")).click();
    waitForText("version-result", "function: sum");
    browser.findElement(By.id("compare-versions")).click();
    waitForText("version-result", "(100.0%)");
    waitForText("version-result", "max_amount removed");
    browser.findElement(By.id("lookup-version")).sendKeys("2");
    browser.findElement(By.id("lookup-key")).sendKeys("c-9", Keys.ENTER);
    waitForText("lookup-result", "4711");
  }

  @Test
  void longViewNameAndManyFeaturesStayVisible() {
    editResponses("v1/status", "body.views.push({...body.views[0], name: 'v'.repeat(128)})");
    waitForText("views", "vvv");
    lookUpKey("{features: {...Array(30).fill(1)}}");
    assertThat(
            browser.executeScript(
                "const [views, result] = ['views', 'lookup-result'].map((id) => document.getElementById(id));"
                    + " return views.scrollWidth - views.clientWidth + result.scrollHeight - result.clientHeight"))
        .isEqualTo(0L);
  }

  @Test
  void failedLookupIsRepeated() {
    editResponses(
        "v1/context", "if (!window.hasFailed) { window.hasFailed = true; throw new Error() }");
    browser.findElement(By.id("lookup-key")).sendKeys("c-1", Keys.ENTER);
    waitForText("lookup-result", "Read at");
    assertThat(browser.executeScript("return window.hasFailed")).isEqualTo(true);
  }

  @Test
  void viewNamesItsFailedEvents() {
    editResponses("v1/status", "body.views[0].failed_event_count = 300546");

    waitForText("views", "300,546 failed events");
  }

  @Test
  void unansweredStageRequestDoesNotStopTheStatus() {
    editResponses(
        "v1/watermarks", "window.isStageRequestPending = true; await new Promise(() => {})");
    editResponses(
        "v1/status",
        "if (window.isStageRequestPending) body.problems = [{severity: 'critical', message: 'No quorum'}]");

    waitForText("problems", "No quorum");
  }

  @Test
  void narrowWindowHidesNoProblem() {
    browser.manage().window().setSize(new Dimension(390, 700));
    editResponses(
        "v1/status",
        "body.problems = Array(6).fill({severity: 'critical', message: 'No quorum. '.repeat(20)})");

    waitForText("verdict", "6 problems");
    assertThat(
            browser.executeScript(
                "const list = document.getElementById('problems'); return list.scrollHeight - list.clientHeight"))
        .isEqualTo(0L);
  }

  @Test
  void selectingAnotherViewClearsTheLookup() {
    editResponses("v1/status", "body.views.push({...body.views[0], name: 'other'})");
    waitForText("lookup-view", "other");
    lookUpKey("{features: {total: 1}}");

    browser.findElement(By.cssSelector("#lookup-view [value=other]")).click();

    waitForText("lookup-result", "Reads one key's features");
  }

  @Test
  void featureNamedAfterAnInheritedPropertyShowsItsValue() {
    lookUpKey("{features: {constructor: 4711, total: null}, feature_errors: {total: 'overflow'}}");

    waitForText("lookup-result", "4711");
    waitForText("lookup-result", "overflow");
  }

  @Test
  void staleBadgeAges() {
    lookUpKey("{status: 'STALE', staleness_bound_ms: 20000, features: {total: 1}}");

    browser.executeScript("const now = performance.now() + 3_600_000; performance.now = () => now");

    waitForText("lookup-result", "STALE, up to 61 min old");
  }

  @Test
  void rightToLeftStringsKeepTheirOrder() {
    lookUpKey("{features: {names: ['\\u05d0', '\\u05d1']}}");

    List<?> positions =
        (List<?>)
            browser.executeScript(
                """
                const walker = document.createTreeWalker(document.getElementById("lookup-result"), NodeFilter.SHOW_TEXT);
                const positions = [];
                while (walker.nextNode()) {
                  for (const { index } of walker.currentNode.data.matchAll(/\\p{Script=Hebrew}/gu)) {
                    const range = new Range();
                    range.setStart(walker.currentNode, index);
                    range.setEnd(walker.currentNode, index + 1);
                    positions.push(Math.round(range.getBoundingClientRect().left));
                  }
                }
                return positions;
                """);
    assertThat(positions).hasSize(2).isSorted();
  }

  @Test
  void longListLeavesTheFeatureNamesTheirWidth() {
    lookUpKey("{features: {recent_merchants: Array(20).fill('m'.repeat(30))}}");

    assertThat(browser.findElement(By.cssSelector("#lookup-result td")).getSize().width)
        .isGreaterThan(120);
  }

  @Test
  void browserWithoutRawJsonMarksARoundedInteger() {
    browser.executeScript("delete JSON.rawJSON");

    lookUpKey("{features: {total: 2 ** 60}}");

    waitForText("lookup-result", "rounded");
  }

  /**
   * Runs {@code script} on the parsed {@code body} of each later response for {@code pathPrefix}.
   */
  private static void editResponses(String pathPrefix, String script) {
    browser.executeScript(
        """
        const send = fetch;
        window.fetch = async (path, options) => {
          const response = await send(path, options);
          if (!path.startsWith("%s")) return response;
          const body = await response.json();
          %s;
          return Response.json(body);
        };
        """
            .formatted(pathPrefix, script));
  }

  private static void lookUpKey(String resultProperties) {
    editResponses(
        "v1/context",
        "body.results = [{status: 'FRESH', staleness_bound_ms: 1, ...%s}]"
            .formatted(resultProperties));
    browser.findElement(By.id("lookup-key")).sendKeys("c-1", Keys.ENTER);
    waitForText("lookup-result", "Read at");
  }

  private static void waitForText(String elementId, String expectedText) {
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () ->
                assertThat(browser.findElement(By.id(elementId)).getText()).contains(expectedText));
  }
}
