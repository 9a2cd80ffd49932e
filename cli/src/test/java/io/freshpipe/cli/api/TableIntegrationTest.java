package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.cli.api.ClusterFixture.Answer;
import io.freshpipe.cli.api.ClusterFixture.CommandResult;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.Table;
import io.freshpipe.client.WriteResult;
import io.freshpipe.client.WriteStatus;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Tables on node processes, through HTTP, the Java client and the commands. */
class TableIntegrationTest extends SharedClusterTest {
  @Test
  void writesReadsAndDeletesRowsOverHttp() throws Exception {
    applyTable("merchants", "");
    String path = "/v1/tables/merchants/rows";
    String rows = "[{\"id\": \"m/4 +\", \"category\": \"fuel\", \"tier\": 2}, {\"tier\": 1}]";

    assertThat(callRoute("POST", path + "?write_id=a", rows).json().findValuesAsString("status"))
        .containsExactly("ACCEPTED", "REJECTED");
    JsonNode row = readRow("merchants", "m/4 +");
    assertThat(row.path("table").asString()).isEqualTo("merchants");
    assertThat(row.path("exists").asBoolean()).isTrue();
    assertThat(row.path("staleness_bound_ms").asLong()).isBetween(1L, 2000L);
    assertThat(row.path("features"))
        .hasToString("{\"id\":\"m/4 +\",\"category\":\"fuel\",\"tier\":2}");

    assertThat(callRoute("DELETE", path + "/m%2F4%20+", "").status()).isEqualTo(200);
    assertThat(callRoute("POST", path + "?write_id=a", rows).json().findValuesAsString("status"))
        .containsExactly("DUPLICATE", "REJECTED");
    assertThat(readRow("merchants", "m/4 +").path("exists").asBoolean(true)).isFalse();
    assertThat(callRoute("DELETE", path + "/m-4?version=3", "").status()).isEqualTo(400);
  }

  @Test
  void tableIsNeitherAStreamNorAViewAndCanBeDropped() throws Exception {
    applyTable("dropped", "");

    Answer write = callRoute("POST", "/v1/streams/dropped/events", "{}");
    assertThat(write.status()).isEqualTo(404);
    assertThat(write.json().path("error").asString()).contains("is a table");
    assertThat(callRoute("POST", "/v1/tables/payments/rows", "{}").status()).isEqualTo(404);
    assertThat(
            callRoute("POST", "/v1/context", "{\"reads\":[{\"table\":\"cards\",\"key\":\"c\"}]}")
                .status())
        .isEqualTo(404);
    assertThat(fixture.runCommand("drop", "dropped", "--all").errors()).contains("--table dropped");
    assertThat(fixture.runSuccessfully("pipeline", "show").output()).doesNotContain("$");

    callRoute("POST", "/v1/tables/dropped/rows", "{\"id\": \"a\"}");
    fixture.runSuccessfully("drop", "--table", "dropped");
    applyTable("dropped", "");
    assertThat(readRow("dropped", "a").path("exists").asBoolean(true)).isFalse();
  }

  @Test
  void loadsFilesAndListsRejectedRows() throws Exception {
    applyTable("loaded", "");
    String csv = fixture.writeFile("rows.csv", "ID;Category;tier\na;old;1\nb;toys;x\na;fuel;\n");
    String json = fixture.writeFile("rows.jsonl", "{\"id\": \"c\", \"$deleted\": true}\n");

    CommandResult load = fixture.runCommand("table", "load", "loaded", csv, json);

    assertThat(load.exitCode()).isEqualTo(1);
    assertThat(load.output()).contains("3 accepted", "1 rejected");
    assertThat(load.errors()).contains("line 3").doesNotContain("$");
    assertThat(fixture.runSuccessfully("get", "loaded", "a").output())
        .contains("table loaded", "FRESH", "\"fuel\"");
    assertThat(readRow("loaded", "c").path("exists").asBoolean()).isTrue();
    fixture.runSuccessfully("table", "delete", "loaded", "a");
    assertThat(fixture.runSuccessfully("get", "loaded", "a").output()).contains("no row");
  }

  @Test
  void javaClientKeepsTheHighestVersion() throws Exception {
    applyTable("versioned", ", version_field: tier");
    try (FreshpipeClient client =
        FreshpipeClient.builder().bootstrap(fixture.getCluster().getNode(1).httpUrl()).connect()) {
      Table table = client.openTable("versioned");

      List<WriteResult> results =
          table
              .writeRows(
                  List.of(
                      Map.of("id", "a", "category", "new", "tier", 5),
                      Map.of("id", "a", "category", "old", "tier", 4),
                      Map.of("id", "a")))
              .join();

      assertThat(results.get(2).error()).contains("version_field");
      assertThat(table.readRow("a").join().features().getValue("category")).isEqualTo("new");
      assertThat(table.deleteRow("a").join().status()).isEqualTo(WriteStatus.REJECTED);
      assertThat(table.deleteRow("a", 6).join().status()).isEqualTo(WriteStatus.ACCEPTED);
      assertThat(table.readRow("a").join().exists()).isFalse();
    }
  }

  @Test
  void deletionOverHttpHidesTheRowsUpToItsVersion() throws Exception {
    applyTable("hidden", ", version_field: tier");
    String path = "/v1/tables/hidden/rows";
    callRoute(
        "POST",
        path,
        "[{\"id\": \"a\", \"category\": \"first\", \"tier\": 5}, {\"id\": \"a\", \"category\": \"second\", \"tier\": 5}]");
    assertThat(callRoute("DELETE", path + "/a?version=4", "").status()).isEqualTo(200);
    assertThat(readRow("hidden", "a").at("/features/category").asString()).isEqualTo("first");

    callRoute("DELETE", path + "/a?version=7", "");
    callRoute("POST", path, "{\"id\": \"a\", \"tier\": 6}");

    assertThat(readRow("hidden", "a").path("exists").asBoolean(true)).isFalse();
  }

  @Test
  void loadKeepsARowThatWasWrittenAfterItBegan(@TempDir Path directory) throws Exception {
    applyTable("raced", "");
    String path = "/v1/tables/raced/rows";
    callRoute("POST", path, "{\"id\": \"earlier\", \"category\": \"direct\"}");
    Path pipe = directory.resolve("rows.jsonl");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    var load =
        new FutureTask<>(() -> fixture.runSuccessfully("table", "load", "raced", pipe.toString()));
    Thread.ofPlatform().daemon().start(load);

    // Opening the pipe waits for the command.
    try (Writer writer = Files.newBufferedWriter(pipe)) {
      callRoute("POST", path, "{\"id\": \"later\", \"category\": \"direct\"}");
      writer.write(
          "{\"id\": \"earlier\", \"category\": \"loaded\"}\n{\"id\": \"later\", \"category\": \"loaded\"}\n");
    }
    load.get();

    assertThat(readRow("raced", "earlier").at("/features/category").asString()).isEqualTo("loaded");
    assertThat(readRow("raced", "later").at("/features/category").asString()).isEqualTo("direct");
  }

  private static void applyTable(String name, String settings) throws IOException {
    String file =
        "tables: {%s: {key: id, fields: {id: string, category: string, tier: long}%s}}"
            .formatted(name, settings);
    fixture.runSuccessfully("apply", fixture.writeFile(name + ".yaml", file), "--wait");
  }

  private static Answer callRoute(String method, String path, String body) throws Exception {
    return fixture.callRoute(1, method, path, body);
  }

  private static JsonNode readRow(String table, String key) throws Exception {
    return fixture.readFreshResult("table", table, key);
  }
}
