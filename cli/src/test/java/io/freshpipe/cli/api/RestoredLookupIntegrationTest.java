package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;
import tools.jackson.databind.JsonNode;

/** A restored cluster reads a real broker's records again, and repeats their lookups. */
class RestoredLookupIntegrationTest {
  private static final String PIPELINE =
      """
      tables: {merchants: {key: id, fields: {id: string, category: string}}}
      streams:
        payments:
          topic: {cluster: main, name: payments}
          retention: 1d
          fields: {merchant: string, category: string}
          keys: {merchant: merchant}
          lookups: {category: {table: merchants, key: merchant, field: category}}
      views:
        shops: {version: 1, entity: merchant, features: {category: {stream: payments, function: last, value: category}}}
      """;

  private static JsonNode unchangedResult;
  private static JsonNode changedResult;

  /** All rows and payments follow the backup. The operator resends the rows, in their order. */
  @BeforeAll
  static void restoreAndResend(@TempDir Path directory) throws Exception {
    try (KafkaFixture kafka = new KafkaFixture(directory.resolve("kafka"))) {
      kafka.createTopic("payments", 1);
      String nodeConfig =
          kafka.createNodeConfig()
              + "object_store: {url: 'file://"
              + directory.resolve("store")
              + "'}\n";
      ClusterFixture restored;
      try (ClusterFixture original = new ClusterFixture(directory, nodeConfig)) {
        original.startNodes();
        original.runSuccessfully("apply", original.writeFile("pipeline.yaml", PIPELINE), "--wait");
        String backupId =
            original
                .runSuccessfully("backup", "create", "--json")
                .parseJson()
                .path("backup_id")
                .asString();
        writeCategory(original, "unchanged", "fuel");
        writeCategory(original, "changed", "fuel");
        KafkaFixture.sendValues(
            kafka.getAddress(), "payments", formatPayment("unchanged"), formatPayment("changed"));
        waitForPayment(original, "changed");
        writeCategory(original, "changed", "hotel");
        restored =
            ClusterFixture.restoreBackup(directory.resolve("restored"), nodeConfig, backupId);
      }
      try (restored) {
        restored.startNodes();
        await()
            .atMost(Duration.ofSeconds(60))
            .until(() -> restored.runCommand("status").output().contains("accept-loss payments"));
        writeCategory(restored, "unchanged", "fuel");
        writeCategory(restored, "changed", "fuel");
        writeCategory(restored, "changed", "hotel");
        restored.runSuccessfully("accept-loss", "payments");
        unchangedResult = waitForPayment(restored, "unchanged");
        changedResult = waitForPayment(restored, "changed");
      }
    }
  }

  @Test
  void recordWaitsForTheResentRow() {
    assertThat(unchangedResult.at("/features/category").asString()).isEqualTo("fuel");
  }

  @Test
  @ExpectedToFail(
      value = "The first reading's value is lost with its event, and a table has no past rows",
      withExceptions = AssertionFailedError.class)
  void recordKeepsTheValueOfItsFirstReading() {
    assertThat(changedResult.at("/features/category").asString()).isEqualTo("fuel");
  }

  private static JsonNode waitForPayment(ClusterFixture cluster, String merchant) {
    return await()
        .atMost(Duration.ofSeconds(60))
        .ignoreExceptionsInstanceOf(AssertionError.class)
        .until(
            () -> cluster.readFreshResult("view", "shops", merchant),
            result -> result.at("/features/category").isString());
  }

  private static void writeCategory(ClusterFixture cluster, String merchant, String category)
      throws Exception {
    String row = "{\"id\": \"%s\", \"category\": \"%s\"}".formatted(merchant, category);
    assertThat(cluster.callRoute(1, "POST", "/v1/tables/merchants/rows", row).json().toString())
        .contains("ACCEPTED");
  }

  private static String formatPayment(String merchant) {
    return "{\"event_id\": \"p\", \"event_time\": %d, \"merchant\": \"%s\"}"
        .formatted(System.currentTimeMillis(), merchant);
  }
}
