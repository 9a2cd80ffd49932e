package io.freshpipe.core.expression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;

class TimeZoneRulesTest {
  /** The rules 2026a, which some builds of JDK 25 have, still end daylight saving time there. */
  @Test
  void rulesAreThoseOfTheRelease() {
    assertThat(evaluateHour("2026-12-01T12:00:00Z", "America/Vancouver")).isEqualTo(5);
  }

  @Test
  void everyZoneHasThePastOffsetsOfTheJdk() {
    for (String time : new String[] {"2020-01-15T12:00:00Z", "2020-07-15T12:00:00Z"}) {
      assertThat(ZoneId.getAvailableZoneIds())
          .filteredOn(zone -> !zone.startsWith("SystemV/"))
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
