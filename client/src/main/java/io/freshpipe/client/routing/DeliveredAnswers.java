package io.freshpipe.client.routing;

import io.freshpipe.client.KeyRead;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The answer that was last delivered for each read, kept while an equal read is in flight. */
final class DeliveredAnswers {
  private final Map<KeyRead, Entry> entries = new HashMap<>();

  /** What the equal reads in flight share. */
  final class Entry {
    private final KeyRead read;
    private int readCount;
    private @Nullable Answer answer;

    private Entry(KeyRead read) {
      this.read = read;
    }

    @Nullable Answer findAnswer() {
      return answer;
    }

    /** Ends one read. {@code deliveredAnswer} is null if it was refused. */
    void endRead(@Nullable Answer deliveredAnswer) {
      if (--readCount == 0) {
        entries.remove(read);
      } else if (deliveredAnswer != null) {
        answer = deliveredAnswer;
      }
    }
  }

  Entry beginRead(KeyRead read) {
    Entry entry = entries.computeIfAbsent(read, Entry::new);
    entry.readCount++;
    return entry;
  }
}
