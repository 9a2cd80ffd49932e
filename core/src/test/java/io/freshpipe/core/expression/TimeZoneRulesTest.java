package io.freshpipe.core.expression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class TimeZoneRulesTest {
  private static final String ZONE = "Europe/Berlin";
  private static final String TIME = "2020-01-15T12:00:00Z";

  private static final class DifferentHourError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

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

  public static void main(String[] arguments) {
    System.out.print(evaluateHour(TIME, ZONE));
  }

  @Test
  @ExpectedToFail(
      value = "Each node evaluates a zone with the rules of its own JDK",
      withExceptions = DifferentHourError.class)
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
    long otherHour = Long.parseLong(new String(process.getInputStream().readAllBytes(), UTF_8));

    if (otherHour != evaluateHour(TIME, ZONE)) {
      throw new DifferentHourError();
    }
  }

  /** Release 0.3.0 uses the JDK's names and rules, and runs beside this one during an upgrade. */
  @Test
  void everyZoneHasTheOffsetsOfTheJdk() {
    for (String time : new String[] {TIME, "2020-07-15T12:00:00Z", "2026-12-01T12:00:00Z"}) {
      assertThat(ZoneId.getAvailableZoneIds())
          .allSatisfy(
              zone ->
                  assertThat(evaluateHour(time, zone))
                      .isEqualTo(Instant.parse(time).atZone(ZoneId.of(zone)).getHour()));
    }
  }

  private static long evaluateHour(String time, String zone) {
    byte[] name = zone.getBytes(UTF_8);
    return SqlTimes.evaluateInZone(
        SqlTimes.PARTS.get("hour"), Instant.parse(time).toEpochMilli(), name, 0, name.length);
  }
}
