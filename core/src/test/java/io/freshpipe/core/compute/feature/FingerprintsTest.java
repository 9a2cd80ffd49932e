package io.freshpipe.core.compute.feature;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.protocol.catalog.FieldType;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FingerprintsTest {
  /** Rows store fingerprints, so the definition is a part of their format. */
  @Test
  void addsTrailingDigitsToTheHashOfThePrefixAtAnyPosition() {
    SplittableRandom random = new SplittableRandom(1);
    for (String prefix : new String[] {"", "m-", "7/", ":", "\u00b5", "\u00ff", "merchant-"}) {
      for (int trial = 0; trial < 500; trial++) {
        StringBuilder text = new StringBuilder(prefix);
        long number = 0;
        for (int digitCount = 1 + random.nextInt(18); digitCount > 0; digitCount--) {
          int digit = trial % 5 == 0 ? 9 : random.nextInt(10);
          text.append(digit);
          number = 10 * number + digit + 1;
        }
        int start = random.nextInt(20);
        byte[] array = ("5".repeat(start) + text + "5").getBytes(ISO_8859_1);
        long value = Updates.packString(start, text.length());
        assertThat(Fingerprints.computeFingerprint(FieldType.STRING, value, array))
            .as("%s at %d", text, start)
            .isEqualTo(Hashing.komihash5_0().hashBytesToLong(prefix.getBytes(ISO_8859_1)) + number);
      }
    }
  }
}
