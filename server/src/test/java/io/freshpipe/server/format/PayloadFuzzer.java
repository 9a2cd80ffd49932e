package io.freshpipe.server.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.InvalidInputException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/**
 * Overwrites random ranges of a valid payload. Any other exception would block the record's topic.
 */
final class PayloadFuzzer {
  private PayloadFuzzer() {}

  static void assertOnlyInputErrors(PayloadParser parser, byte[] payload) {
    SplittableRandom random = new SplittableRandom(1);
    int errorCount = 0;
    for (int i = 0; i < 5000; i++) {
      byte[] damage = new byte[random.nextInt(1, 8)];
      random.nextBytes(damage);
      try {
        parser.parsePayload(
            ByteBuffer.wrap(payload.clone())
                .put(random.nextInt(payload.length - damage.length), damage),
            _ -> {});
      } catch (InvalidInputException e) {
        errorCount++;
      }
    }
    assertThat(errorCount).isGreaterThan(1000);
  }
}
