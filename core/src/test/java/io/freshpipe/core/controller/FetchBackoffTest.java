package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FetchBackoffTest {
  @Test
  void asksAnotherPeerAfterATimeoutAndEachPeerLessOften() {
    FetchBackoff backoff = new FetchBackoff();
    List<String> fetches = new ArrayList<>();
    for (int millis = 0; millis < 2000; millis += 10) {
      for (int peerId : List.of(1, 2)) {
        if (backoff.tryStartFetch(peerId, TimeUnit.MILLISECONDS.toNanos(millis))) {
          fetches.add(peerId + " at " + millis);
        }
      }
    }

    assertThat(fetches)
        .containsExactly("1 at 0", "2 at 200", "1 at 400", "2 at 600", "1 at 1200", "2 at 1400");
  }
}
