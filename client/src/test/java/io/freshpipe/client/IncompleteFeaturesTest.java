package io.freshpipe.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.record.ValueTag;
import java.util.List;
import org.junit.jupiter.api.Test;

final class IncompleteFeaturesTest {
  @Test
  void listsOfFailedAndExpiredFeaturesAreMerged() {
    ViewDefinition view =
        new ViewDefinition(
            1,
            "cards",
            1,
            1,
            "card",
            List.of(),
            List.of(
                new ViewDefinition.Derived("logins", "1"),
                new ViewDefinition.Derived("refunds", "1")));
    byte[] answer = {
      ValueTag.NULL,
      ValueTag.NULL,
      ValueTag.INCOMPLETE_FEATURES,
      1,
      1,
      ValueTag.INCOMPLETE_FEATURES,
      2,
      0,
      1
    };

    assertThat(new Features(view, answer).getIncompleteFeatures())
        .containsExactly("logins", "refunds");
  }
}
