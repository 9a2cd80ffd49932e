package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.core.base.runtime.RecordCodec;
import io.freshpipe.protocol.MalformedDataException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
  private record OldReport(String name, boolean isLeader) {}

  private record NewReport(
      long count,
      String name,
      List<Integer> ids,
      Map<Integer, Long> sizes,
      @Nullable String reason,
      boolean isLeader) {}

  private record IncompatibleReport(String name, String zone) {}

  private static <T> RecordCodec<T> createCodec(Class<T> type) {
    return new RecordCodec<>("report", 1, type);
  }

  private final byte[] oldBytes = createCodec(OldReport.class).encodeValue(new OldReport("", true));

  @Test
  void absentComponentsGetTheirDefaults() {
    assertThat(createCodec(NewReport.class).decodeValue(oldBytes))
        .isEqualTo(new NewReport(0, "", List.of(), Map.of(), null, true));
  }

  @Test
  void unknownComponentsAreIgnored() {
    byte[] newBytes =
        createCodec(NewReport.class)
            .encodeValue(new NewReport(1, "a", List.of(2), Map.of(3, 4L), "b", true));
    assertThat(createCodec(OldReport.class).decodeValue(newBytes))
        .isEqualTo(new OldReport("a", true));
  }

  @Test
  void absentRequiredComponentIsRefused() {
    assertThatThrownBy(() -> createCodec(IncompatibleReport.class).decodeValue(oldBytes))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("zone");
  }
}
