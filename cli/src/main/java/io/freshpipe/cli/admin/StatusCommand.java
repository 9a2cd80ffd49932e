package io.freshpipe.cli.admin;

import static io.freshpipe.cli.admin.TextFormats.formatBytes;
import static io.freshpipe.cli.admin.TextFormats.formatValue;

import io.freshpipe.core.base.freshness.FreshnessBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Shows the nodes, the partitions that need attention, the declared sources and the views. */
@Command(
    name = "status",
    description = "Shows problems, nodes, partitions, declared sources and views.",
    footer = {
      "%nExamples:",
      "  freshpipe status",
      "  freshpipe status --all-partitions --url http://127.0.0.1:7011"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class StatusCommand implements Runnable {
  private static final int MAX_LISTED_PARTITIONS = 20;

  @Mixin private ClientOptions options;

  @Option(
      names = "--all-partitions",
      description = "Lists every partition, not only those that need attention.")
  private boolean shouldListAll;

  @Override
  public void run() {
    try (ApiClient api = options.createApiClient()) {
      JsonNode status = api.getJson("/v1/status");
      options.printResult(
          status,
          () ->
              String.join(
                  "\n",
                  formatProblems(status.path("problems")),
                  formatNodes(status.path("nodes")) + formatZones(status),
                  formatPartitions(status.path("partitions"))
                      + formatSources(api.getJson("/v1/sources").path("sources"))
                      + formatTopics(status.path("topics"))
                      + formatTables(status.path("tables"))
                      + formatRekeys(status.path("rekeys"))
                      + formatErasures(status.path("erasures"))
                      + formatJobs(status),
                  ViewProgress.formatTable(status.path("views"))));
    }
  }

  static void printWarning(ClientOptions options, JsonNode status) {
    if (status.hasNonNull("warning")) {
      options.getErr().println("warning: " + status.path("warning").asString());
    }
  }

  private static String formatProblems(JsonNode problems) {
    return problems.isEmpty()
        ? "No problems.\n"
        : problems
            .valueStream()
            .map(
                problem ->
                    problem.path("severity").asString().toUpperCase(Locale.ROOT)
                        + ": "
                        + problem.path("message").asString()
                        + "\n")
            .collect(Collectors.joining());
  }

  private static String formatNodes(JsonNode nodes) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("NODE", "STATE", "URL", "REPLICAS", "LEADS", "MEMORY", "FREE DISK"));
    for (JsonNode node : nodes) {
      rows.add(
          List.of(
              formatValue(node.path("id")),
              formatValue(node.path("state")),
              formatValue(node.path("http_url")),
              formatValue(node.path("replica_count")),
              formatValue(node.path("leader_count")),
              formatBytes(node.path("used_memory_bytes"))
                  + " / "
                  + formatBytes(node.path("memory_limit_bytes")),
              formatBytes(node.path("free_disk_bytes"))));
    }
    return TextFormats.formatTable(rows);
  }

  private static String formatZones(JsonNode status) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("ZONE", "LEADER ORDER", "REPORTING NODES", "LEADS", "LAG MS"));
    for (JsonNode zone : status.path("zones")) {
      // The leader zones come first.
      int order = rows.size();
      rows.add(
          List.of(
              formatValue(zone.path("zone")),
              order <= status.path("leader_zones").size() ? String.valueOf(order) : "none",
              zone.path("reporting_node_count").asInt() + " of " + zone.path("node_count").asInt(),
              formatValue(zone.path("leader_count")),
              formatValue(zone.path("lag_ms"))));
    }
    return status.path("zones").size() > 1 ? "\n" + TextFormats.formatTable(rows) : "";
  }

  private String formatPartitions(JsonNode partitions) {
    List<JsonNode> unhealthy =
        partitions.valueStream().filter(partition -> !isHealthy(partition)).toList();
    OptionalLong oldestMillis =
        partitions
            .valueStream()
            .map(partition -> partition.path("watermark_age_ms"))
            .filter(JsonNode::isNumber)
            .mapToLong(JsonNode::asLong)
            .max();
    String summary =
        "%d of %d partitions are healthy; the oldest index watermark is %s ms old.\n"
            .formatted(
                partitions.size() - unhealthy.size(),
                partitions.size(),
                oldestMillis.isPresent() ? oldestMillis.getAsLong() : TextFormats.UNKNOWN);
    List<JsonNode> listed =
        shouldListAll
            ? partitions.valueStream().toList()
            : unhealthy.stream().limit(MAX_LISTED_PARTITIONS).toList();
    if (listed.isEmpty()) {
      return summary;
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "PARTITION",
            "LEADER",
            "REPLICAS",
            "SERVING",
            "AGE MS",
            "SLOWEST NODE",
            "SLOWEST STAGE",
            "BLOCKED BY"));
    for (JsonNode partition : listed) {
      rows.add(
          Stream.of(
                  "id",
                  "leader",
                  "replicas",
                  "serving_replica_count",
                  "watermark_age_ms",
                  "slowest_node",
                  "slowest_stage",
                  "blocked_reason")
              .map(name -> formatValue(partition.path(name)))
              .toList());
    }
    return summary
        + TextFormats.formatTable(rows)
        + (listed.size() < unhealthy.size() ? "Pass --all-partitions for the rest.\n" : "");
  }

  /** Lists the declared sources, since one can make every read stale on healthy partitions. */
  private static String formatSources(JsonNode sources) {
    if (sources.isEmpty()) {
      return "";
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("STREAM", "SOURCE", "AGE MS", "STATE"));
    for (JsonNode source : sources) {
      JsonNode age = source.path("age_ms");
      String reportedState =
          source.path("over_budget").asBoolean()
              ? "behind; its views are stale"
                  + (source.path("lagging_partitions").isEmpty()
                      ? ""
                      : " in partitions " + source.path("lagging_partitions"))
              : "on time";
      rows.add(
          List.of(
              formatValue(source.path("stream")),
              formatValue(source.path("source")),
              formatValue(age),
              age.isNumber() ? reportedState : "has not reported; its views are stale"));
    }
    return "\n" + TextFormats.formatTable(rows);
  }

  private static String formatTopics(JsonNode topics) {
    if (topics.isEmpty()) {
      return "";
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("STREAM", "TOPIC", "LOADED", "INITIAL RECORDS", "LAG", "PAST RETENTION"));
    for (JsonNode topic : topics) {
      rows.add(
          Stream.of(
                  "stream",
                  "topic",
                  "loaded_record_count",
                  "initial_record_count",
                  "lag_record_count",
                  "expired_record_count")
              .map(name -> formatValue(topic.path(name)))
              .toList());
    }
    return "\n" + TextFormats.formatTable(rows);
  }

  private static String formatTables(JsonNode tables) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("TABLE", "KEY", "ENTITY", "TOPIC"));
    for (JsonNode table : tables) {
      rows.add(
          Stream.of("name", "key", "entity", "topic")
              .map(name -> formatValue(table.path(name)))
              .toList());
    }
    return tables.isEmpty() ? "" : "\n" + TextFormats.formatTable(rows);
  }

  private static String formatRekeys(JsonNode rekeys) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("STREAM", "NEW KEY", "COPIED EVENTS", "PERCENT"));
    for (JsonNode rekey : rekeys) {
      rows.add(
          Stream.of("stream", "entity", "copied_event_count", "percent")
              .map(name -> formatValue(rekey.path(name)))
              .toList());
    }
    return rekeys.isEmpty() ? "" : "\n" + TextFormats.formatTable(rows);
  }

  private static String formatJobs(JsonNode status) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("JOB", "PROGRESS"));
    JsonNode split = status.path("split");
    if (split.isObject()) {
      int partitionCount = split.path("partition_count").asInt();
      rows.add(
          List.of(
              "split to " + partitionCount + " partitions",
              "%s, %d of %d new partitions%s"
                  .formatted(
                      split.path("phase").asString(),
                      split.path("finished_count").asInt(),
                      partitionCount / 2,
                      formatWaitReason(split))));
    }
    for (JsonNode job : status.path("maintenance_jobs")) {
      String kind = job.path("kind").asString();
      if (!kind.equals("split")) {
        rows.add(
            List.of(
                kind.replace('_', ' ') + " (" + job.path("subject").asString() + ")",
                job.path("phase").asString() + formatWaitReason(job)));
      }
    }
    status
        .path("scan_partitions")
        .forEachEntry(
            (job, partition) ->
                rows.add(
                    List.of(
                        job,
                        "at partition %d of %d"
                            .formatted(partition.asInt() + 1, status.path("partitions").size()))));
    return rows.size() == 1 ? "" : "\n" + TextFormats.formatTable(rows);
  }

  private static String formatWaitReason(JsonNode job) {
    return job.hasNonNull("wait_reason") ? ": " + job.path("wait_reason").asString() : "";
  }

  private static String formatErasures(JsonNode erasures) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("ERASURE STATE", "COUNT"));
    for (JsonNode group : erasures) {
      rows.add(List.of(formatValue(group.path("state")), formatValue(group.path("count"))));
    }
    return erasures.isEmpty() ? "" : "\n" + TextFormats.formatTable(rows);
  }

  static boolean isHealthy(JsonNode partition) {
    // With index nodes, their copies serve the reads, and the replicas do not.
    JsonNode servingNodes =
        partition.path(partition.path("index_nodes").isEmpty() ? "replicas" : "index_nodes");
    return partition.hasNonNull("leader")
        && !partition.hasNonNull("blocked_reason")
        && partition.path("serving_replica_count").asInt() >= servingNodes.size()
        && partition.path("watermark_age_ms").asLong(0) <= FreshnessBudget.MAX_PROOF_AGE_MILLIS;
  }
}
