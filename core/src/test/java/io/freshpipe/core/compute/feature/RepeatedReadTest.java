package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.HOUR;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.catalog.FeatureFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatedReadTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 10_000})
  void answerFollowsTheKeyTheTimeAndUpdates(int valueLength) {
    String first = "a".repeat(valueLength);
    String second = "b".repeat(valueLength);
    try (TestView view =
        new TestView(TestView.createFeature(FeatureFunction.LAST, "merchant", HOUR))) {
      view.applyEvents(NOW, TestEvent.createLive("k", NOW, 0, first));
      assertRepeatedReads(view, "k", NOW, first);
      view.applyEvents(NOW, TestEvent.createLive("k", NOW, 0, second));
      assertRepeatedReads(view, "k", NOW, second);
      assertRepeatedReads(view, "other", NOW, null);
      assertRepeatedReads(view, "k", NOW, second);
      assertRepeatedReads(view, "k", NOW + 2 * HOUR, null);
    }
  }

  private static void assertRepeatedReads(TestView view, String key, long time, String expected) {
    for (int i = 0; i < 5; i++) {
      assertThat(view.readFeatures(key, time).getFirst()).isEqualTo(expected);
    }
  }
}
