package io.freshpipe.core.compute.expression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import io.freshpipe.protocol.catalog.TimeZoneRules;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TimeZoneRulesTest {
  private static final String ZONE = "Europe/Berlin";
  private static final String TIME = "2020-01-15T12:00:00Z";

  /** The rules of another JDK, in which {@link #ZONE} has the offset of UTC. */
  public static final class OtherRulesProvider extends ZoneRulesProvider {
    @Override
    protected Set<String> provideZoneIds() {
      return Set.of(ZONE);
    }

    @Override
    protected ZoneRules provideRules(String zoneId, boolean forCaching) {
      return ZoneRules.of(ZoneOffset.UTC);
    }

    @Override
    protected NavigableMap<String, ZoneRules> provideVersions(String zoneId) {
      return new TreeMap<>();
    }
  }

  /** Reads the data of a {@link TimeZoneRules} from the standard input. */
  public static void main(String[] arguments) throws IOException {
    var rules = new TimeZoneRules(1, "", new String(System.in.readAllBytes(), UTF_8));
    System.out.print(evaluateHour(rules) + " " + evaluateHour(null));
  }

  @Test
  void nodesWithDifferentJdksAgree() throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.time.zone.DefaultZoneRulesProvider=" + OtherRulesProvider.class.getName(),
                "-cp",
                System.getProperty("java.class.path"),
                TimeZoneRulesTest.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try (OutputStream input = process.getOutputStream()) {
      input.write(TimeZoneDatabase.load(null).encode().getBytes(UTF_8));
    }

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .as("the hour by this JDK's copied rules, and by the other's own")
        .isEqualTo("13 12");
  }

  /**
   * Release 0.3.0 uses the JDK's names and functions, and runs beside this one during an upgrade.
   */
  @Test
  void everyZoneHasTheOffsetsOfTheJdk() {
    TimeZoneDatabase jdk = TimeZoneDatabase.load(null);
    TimeZoneDatabase copy = TimeZoneDatabase.load(new TimeZoneRules(1, "", jdk.encode()));
    for (String name : ZoneId.getAvailableZoneIds()) {
      ZoneId zone = ZoneId.of(name);
      for (Instant time : listTimesNearTransitions(zone.getRules())) {
        ZonedDateTime local = time.atZone(zone);
        long[] expectedValues = {
          local.getHour(),
          local.truncatedTo(ChronoUnit.HOURS).toInstant().toEpochMilli(),
          local.toLocalDate().atStartOfDay(zone).toInstant().toEpochMilli()
        };
        for (TimeZoneDatabase database : List.of(jdk, copy)) {
          long[] values =
              Stream.of(
                      SqlTimes.PARTS.get("hour"),
                      SqlTimes.TRUNCATIONS.get("hour"),
                      SqlTimes.TRUNCATIONS.get("day"))
                  .mapToLong(
                      function -> function.evaluate(time.toEpochMilli(), database.findRules(name)))
                  .toArray();
          assertArrayEquals(expectedValues, values, local::toString);
        }
      }
    }
  }

  private static List<Instant> listTimesNearTransitions(ZoneRules rules) {
    List<Instant> times = new ArrayList<>(List.of(Instant.parse(TIME)));
    Instant endTime = Instant.parse("2045-01-01T00:00:00Z");
    for (var transition = rules.nextTransition(Instant.parse("1800-01-01T00:00:00Z"));
        transition != null && transition.getInstant().isBefore(endTime);
        transition = rules.nextTransition(transition.getInstant())) {
      for (long seconds : new long[] {-1, 0, 1000, 20_000}) {
        times.add(transition.getInstant().plusSeconds(seconds));
      }
    }
    return times;
  }

  private static long evaluateHour(TimeZoneRules rules) {
    return SqlTimes.PARTS
        .get("hour")
        .evaluate(Instant.parse(TIME).toEpochMilli(), TimeZoneDatabase.load(rules).findRules(ZONE));
  }
}
