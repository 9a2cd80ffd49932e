package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.HOUR;
import static io.freshpipe.core.compute.feature.TestView.MINUTE;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.storage.rowstore.TestRows;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row's limit is 4 MiB, or about 200 values. Future-dated values have a section of their own. */
class OversizedRowTest {
  private static final String VALUE = "x".repeat(20_000);

  @AutoClose
  private final TestView view =
      new TestView(
          new TestRows(
              TestView.compileView(
                  List.of(
                      new Feature(
                          "notes",
                          1,
                          FeatureFunction.LAST_N,
                          "merchant",
                          null,
                          MINUTE,
                          1000,
                          1000)),
                  List.of()),
              1 << 30,
              128 << 20));

  @ParameterizedTest
  @ValueSource(longs = {0, 2000})
  void expiredValuesOfACachedRowDoNotCount(long leadMillis) {
    for (long time = NOW; time < NOW + 2 * HOUR; time += 2 * MINUTE) {
      applyValues(10, time, leadMillis);

      assertThat(isReadable(time)).isTrue();
      assertThat((List<?>) view.readFeatures("k", time).getFirst()).hasSize(10);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2000})
  void rowIsReadableOnceItsLostValuesHaveExpired(long leadMillis) {
    applyValues(500, NOW, leadMillis);
    assertThat(isReadable(NOW)).isFalse();
    view.rows.restartFromDisk();
    assertThat(isReadable(NOW + HOUR)).isFalse();

    long laterTime = NOW + HOUR + 2 * MINUTE;
    applyValues(1, laterTime, leadMillis);

    assertThat(isReadable(laterTime)).isTrue();
    assertThat(view.readFeatures("k", laterTime)).containsExactly(List.of(VALUE));
  }

  private boolean isReadable(long time) {
    return view.rows.writeFeatures(new byte[] {'k'}, time, new ByteWriter());
  }

  private void applyValues(int count, long time, long leadMillis) {
    view.applyEvents(
        time,
        Collections.nCopies(
            count, new TestEvent(1, "k", time + leadMillis, false, List.of(1, VALUE), time)));
  }
}
