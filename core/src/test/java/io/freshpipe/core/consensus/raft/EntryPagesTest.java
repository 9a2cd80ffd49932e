package io.freshpipe.core.consensus.raft;

import static io.freshpipe.core.consensus.raft.EntryPages.PAGE_ENTRY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EntryPagesTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final EntryPages pages = new EntryPages();
  private final List<LogEntry> addedEntries = new ArrayList<>();

  @Test
  void viewsKeepTheirEntriesWhilePagesArePacked() {
    addEntries(PAGE_ENTRY_COUNT + 5, 300);
    List<LogEntry> earlyView = pages.getEntriesFrom(3);

    addEntries(2 * PAGE_ENTRY_COUNT, 5000);
    addEntries(5 * PAGE_ENTRY_COUNT, 300);

    assertThat(earlyView)
        .usingRecursiveComparison()
        .isEqualTo(addedEntries.subList(3, PAGE_ENTRY_COUNT + 5));
    assertThat(pages.getEntriesFrom(0)).usingRecursiveComparison().isEqualTo(addedEntries);
  }

  @Test
  void onlyFullPagesOfSmallEntriesReleaseTheirObjects() {
    addEntries(PAGE_ENTRY_COUNT, 300);
    addEntries(PAGE_ENTRY_COUNT, 5000);
    addEntries(1, 300);

    assertThat(pages.getEntry(0)).isNotSameAs(addedEntries.getFirst());
    assertThat(pages.getEntry(PAGE_ENTRY_COUNT)).isSameAs(addedEntries.get(PAGE_ENTRY_COUNT));
    assertThat(pages.getEntry(2 * PAGE_ENTRY_COUNT)).isSameAs(addedEntries.getLast());
  }

  private void addEntries(int entryCount, int maxPayloadBytes) {
    for (int i = 0; i < entryCount; i++) {
      byte[] payload = new byte[random.nextInt(maxPayloadBytes)];
      random.nextBytes(payload);
      addedEntries.add(new LogEntry(addedEntries.size() + 1, i, LogEntry.Kind.DATA, payload));
      pages.addEntry(addedEntries.getLast());
    }
  }
}
