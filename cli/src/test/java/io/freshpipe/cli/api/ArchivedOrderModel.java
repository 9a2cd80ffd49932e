package io.freshpipe.cli.api;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Computes the view {@code users} of a data archive from the lines of its order-events.jsonl. */
final class ArchivedOrderModel {
  private ArchivedOrderModel() {}

  /** Returns {@code servedResults} with the features that they must have after the migration. */
  static JsonNode computeResults(JsonNode servedResults, List<JsonNode> writes) {
    JsonNode results = servedResults.deepCopy();
    for (JsonNode result : results) {
      String key = result.path("key").stringValue();
      List<JsonNode> logins = sortEvents(writes, "logins", key);
      ObjectNode features = (ObjectNode) result.path("features");
      features.put("login_count", logins.size());
      features.set("first_city", logins.getFirst().path("city"));
      features.set("last_city", logins.getLast().path("city"));
      features.put("last_time", getEventTime(logins.getLast()));
      features.put(
          "max_time",
          logins.stream().mapToLong(ArchivedOrderModel::getEventTime).max().orElseThrow());
      features.putNull("last_whole_second_city");
      ArrayNode cities = features.putArray("last_cities");
      for (JsonNode login : logins) {
        cities.insert(0, login.path("city"));
        if (getEventTime(login) % 1000 == 0) {
          features.set("last_whole_second_city", login.path("city"));
        }
      }
      // The statuses of the earlier phases had expired, so they keep the served value.
      if (key.startsWith("wal-")) {
        features.set(
            "last_status_city", sortEvents(writes, "statuses", key).getLast().path("city"));
      }
    }
    return results;
  }

  /** Returns the first copies of a key's events, oldest first. */
  private static List<JsonNode> sortEvents(List<JsonNode> writes, String stream, String key) {
    List<JsonNode> keyWrites =
        writes.stream()
            .filter(write -> write.path("stream").stringValue().equals(stream))
            .filter(write -> write.at("/event/user_id").stringValue().equals(key))
            .toList();
    List<JsonNode> events =
        new ArrayList<>(
            keyWrites.stream()
                .filter(write -> write.at("/result/status").asString("").equals("ACCEPTED"))
                .sorted(Comparator.comparingLong(ArchivedOrderModel::getOrderTime))
                .map(write -> write.path("event"))
                .toList());
    for (JsonNode write : keyWrites) {
      if (write.path("is_backfill").booleanValue()) {
        int index = events.size();
        while (index > 0
            && getEventTime(events.get(index - 1)) > getEventTime(write.path("event"))) {
          index--;
        }
        events.add(index, write.path("event"));
      }
    }
    return events;
  }

  /** These releases acknowledged a future-dated event with its order time minus 100 ms. */
  private static long getOrderTime(JsonNode write) {
    return Math.min(
        getEventTime(write.path("event")), write.at("/result/source_time").longValue() + 100);
  }

  private static long getEventTime(JsonNode event) {
    return event.path("event_time").longValue();
  }
}
