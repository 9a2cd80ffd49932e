package io.freshpipe.cli.admin;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** The status of one view version, as text. */
record ViewProgress(JsonNode view) {
  static String formatTable(JsonNode views) {
    if (views.isEmpty()) {
      return "No views. Add one with: freshpipe apply FILE\n";
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of("VIEW", "VERSION", "STATE", "ACTIVE", "REPLAYED", "EVENTS/S", "TIME LEFT", "NOTE"));
    views.forEach(view -> rows.add(new ViewProgress(view).formatRow()));
    return TextFormats.formatTable(rows);
  }

  String getState() {
    return view.path("state").asString();
  }

  String formatName() {
    return view.path("name").asString() + " version " + view.path("version").asInt();
  }

  double getFraction() {
    double totalCount = view.path("total_event_count").asDouble(0);
    return totalCount > 0
        ? Math.min(1, view.path("replayed_event_count").asDouble() / totalCount)
        : 0;
  }

  String formatLine() {
    String pace =
        isReplaying() ? ", " + formatRate() + " events/s, time left " + formatTimeLeft() : "";
    String note = formatNote();
    return formatName()
        + ": "
        + getState()
        + " "
        + formatReplayed()
        + pace
        + (note.isEmpty() ? "" : "; " + note);
  }

  /**
   * Returns why the version failed, or what throttles its replay, and the number of failed events.
   */
  String formatNote() {
    String note = formatStateNote();
    long failedCount = view.path("failed_event_count").asLong(0);
    return failedCount == 0
        ? note
        : (note.isEmpty() ? "" : note + "; ")
            + "events that could not be evaluated: "
            + TextFormats.formatCount(failedCount);
  }

  private String formatStateNote() {
    if (view.hasNonNull("error")) {
      return view.path("error").asString();
    }
    if (!isReplaying()) {
      return "";
    }
    if (view.hasNonNull("hold_reason")) {
      return "held back: " + view.path("hold_reason").asString();
    }
    return view.hasNonNull("max_rate")
        ? "capped at " + TextFormats.formatCount(view.path("max_rate").asLong()) + " events/s"
        : "";
  }

  private List<String> formatRow() {
    return List.of(
        view.path("name").asString(),
        view.path("version").asString(),
        getState(),
        view.path("active").asBoolean() ? "yes" : "no",
        formatReplayed(),
        formatRate(),
        formatTimeLeft(),
        formatNote());
  }

  private boolean isReplaying() {
    return getState().equals("REPLAYING");
  }

  private String formatReplayed() {
    String count = TextFormats.formatCount(view.path("replayed_event_count").asLong());
    long totalCount = view.path("total_event_count").asLong(0);
    return getState().equals("READY") || totalCount == 0
        ? count
        : count
            + " of "
            + TextFormats.formatCount(totalCount)
            + " ("
            + (int) (100 * getFraction())
            + "%)";
  }

  private String formatRate() {
    return isReplaying() && view.hasNonNull("events_per_second")
        ? TextFormats.formatCount(view.path("events_per_second").asLong())
        : TextFormats.UNKNOWN;
  }

  private String formatTimeLeft() {
    return isReplaying() && view.hasNonNull("remaining_ms")
        ? TextFormats.formatDuration(Duration.ofMillis(view.path("remaining_ms").asLong()))
        : TextFormats.UNKNOWN;
  }
}
