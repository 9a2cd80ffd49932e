package io.freshpipe.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadBacklogTest {
  private static final long MILLISECOND = 1_000_000;

  private final ReadBacklog backlog = new ReadBacklog();
  private final List<String> events = new ArrayList<>();

  @Test
  void shortBacklogIsServedInArrivalOrder() {
    addRead("first", 9, 0);
    addRead("second", 1, 1);
    assertThat(serveReads(5)).containsExactly("first", "second");
  }

  @Test
  void longBacklogIsServedByRankAndLateReadsLast() {
    addRead("late", 0, 0);
    addRead("invalid rank", Integer.MAX_VALUE, 20);
    addRead("high rank", 9, 21);
    addRead("low rank", 1, 39);
    assertThat(serveReads(40)).containsExactly("low rank", "high rank", "invalid rank", "late");
    assertThat(backlog.getShedCount()).isEqualTo(1);
  }

  @Test
  void readIsRefusedAfterASecond() {
    addRead("expired", 0, 0);
    addRead("late", 0, 100);
    assertThat(serveReads(1001)).containsExactly("refused expired", "late");
  }

  @Test
  void oldestLateReadIsRefusedAtTheLimit() {
    addRead("oldest", 0, 0);
    for (int i = 0; i < ReadBacklog.MAX_LATE_READ_COUNT; i++) {
      addRead("late", 0, 1);
    }
    assertThat(serveReads(100)).containsOnly("refused oldest", "late");
  }

  private void addRead(String name, int rank, long nowMillis) {
    backlog.addRead(
        rank, () -> events.add(name), () -> events.add("refused " + name), nowMillis * MILLISECOND);
  }

  private List<String> serveReads(long nowMillis) {
    while (!backlog.isEmpty()) {
      backlog.takeNextAction(nowMillis * MILLISECOND).run();
    }
    return events;
  }
}
