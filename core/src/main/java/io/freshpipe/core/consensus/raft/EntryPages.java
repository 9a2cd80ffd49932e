package io.freshpipe.core.consensus.raft;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * An append-only sequence of log entries. A full page of small entries is packed into one array, so
 * that the collector does not trace two objects for each (journal/cost-of-a-flush.md).
 */
final class EntryPages {

  static final int PAGE_ENTRY_COUNT = 64;

  /** Reading a packed entry copies it, which for larger ones costs more than tracing them. */
  private static final int MAX_PACKED_PAGE_BYTES = 64 << 10;

  // A page is only ever replaced by an immutable one with equal entries, which is safe to read
  // without synchronization.
  private Page[] pages = new Page[1];
  private LogEntry[] openEntries = new LogEntry[0];
  private long openPageBytes;
  private int entryCount;

  private sealed interface Page {
    LogEntry getEntry(int slot);
  }

  @SuppressWarnings("ArrayRecordComponent") // Each element is written once.
  private record PlainPage(LogEntry[] entries) implements Page {
    @Override
    public LogEntry getEntry(int slot) {
      return entries[slot];
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // The arrays never change.
  private record PackedPage(byte[] bytes, int[] starts) implements Page {
    @Override
    public LogEntry getEntry(int slot) {
      return LogEntry.readFrom(new ByteReader(bytes, starts[slot], bytes.length - starts[slot]));
    }
  }

  private static final class View extends AbstractList<LogEntry> implements RandomAccess {
    private final Page[] pages;
    private final int start;
    private final int end;

    View(Page[] pages, int start, int end) {
      this.pages = pages;
      this.start = start;
      this.end = end;
    }

    @Override
    public LogEntry get(int index) {
      return findEntry(pages, start + Objects.checkIndex(index, size()));
    }

    @Override
    public int size() {
      return end - start;
    }
  }

  int getEntryCount() {
    return entryCount;
  }

  LogEntry getEntry(int position) {
    // Nearly every call is for the last page, whose own field saves two dependent cache misses.
    return Objects.checkIndex(position, entryCount) / PAGE_ENTRY_COUNT
            == (entryCount - 1) / PAGE_ENTRY_COUNT
        ? openEntries[position % PAGE_ENTRY_COUNT]
        : findEntry(pages, position);
  }

  /** Returns the present entries from {@code start} on. Any thread may read the list. */
  List<LogEntry> getEntriesFrom(int start) {
    return new View(pages, Objects.checkIndex(start, entryCount + 1), entryCount);
  }

  void addEntry(LogEntry entry) {
    int pageIndex = entryCount / PAGE_ENTRY_COUNT;
    int slot = entryCount++ % PAGE_ENTRY_COUNT;
    if (slot == 0) {
      pages = pageIndex < pages.length ? pages : Arrays.copyOf(pages, 2 * pageIndex);
      openEntries = new LogEntry[PAGE_ENTRY_COUNT];
      openPageBytes = 0;
      pages[pageIndex] = new PlainPage(openEntries);
    }
    openEntries[slot] = entry;
    openPageBytes += entry.getMemoryBytes();
    if (slot == PAGE_ENTRY_COUNT - 1 && openPageBytes <= MAX_PACKED_PAGE_BYTES) {
      pages[pageIndex] = packOpenPage();
    }
  }

  private static LogEntry findEntry(Page[] pages, int position) {
    return pages[position / PAGE_ENTRY_COUNT].getEntry(position % PAGE_ENTRY_COUNT);
  }

  private Page packOpenPage() {
    ByteWriter bytes = new ByteWriter((int) openPageBytes);
    int[] starts = new int[PAGE_ENTRY_COUNT];
    for (int slot = 0; slot < PAGE_ENTRY_COUNT; slot++) {
      starts[slot] = bytes.getSize();
      openEntries[slot].writeTo(bytes);
    }
    return new PackedPage(bytes.toByteArray(), starts);
  }
}
