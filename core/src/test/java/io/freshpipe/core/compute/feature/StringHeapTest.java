package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.HOUR;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.catalog.FeatureFunction;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;

class StringHeapTest {
  @Test
  void idleProjectorHoldsNoComputedString() {
    try (TestView view =
        new TestView(TestView.createFeature(FeatureFunction.LAST, "upper(merchant)", HOUR))) {
      view.applyEvents(NOW, TestEvent.createLive("k", NOW, 1, "x".repeat(8000)));

      assertThat(view.readFeatures("k", NOW)).containsExactly("X".repeat(8000));
      assertThat(view.projector)
          .extracting("streamProjectors", InstanceOfAssertFactories.array(StreamProjector[].class))
          .allSatisfy(stream -> assertThat(stream.updates.stringArrays).hasDimensions(1, 0));
    }
  }
}
