package io.freshpipe.client.routing;

import io.freshpipe.client.KeyRead;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The answer that was last delivered for each read, kept while an equal read is in flight. */
final class DeliveredAnswers {
  private final Map<Key, Entry> entries = new HashMap<>();

  private record Key(KeyRead read, BoundArguments arguments) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key && read.equals(key.read) && arguments.equals(key.arguments);
    }

    /** Hashing the empty collections of a usual read would cost more than hashing its key. */
    @Override
    public int hashCode() {
      boolean isPlain = read.group().isEmpty() && arguments.request().isEmpty();
      return Objects.hashCode(read.key()) + (isPlain ? 0 : arguments.hashCode());
    }
  }

  /** What the equal reads in flight share. */
  final class Entry {
    private final Key key;
    private int readCount;
    private @Nullable Answer answer;

    private Entry(Key key) {
      this.key = key;
    }

    @Nullable Answer findAnswer() {
      return answer;
    }

    /** Ends one read. {@code deliveredAnswer} is null if it was refused. */
    void endRead(@Nullable Answer deliveredAnswer) {
      if (--readCount == 0) {
        entries.remove(key);
      } else if (deliveredAnswer != null) {
        answer = deliveredAnswer;
      }
    }
  }

  Entry beginRead(KeyRead read, BoundArguments arguments) {
    Entry entry = entries.computeIfAbsent(new Key(read, arguments), Entry::new);
    entry.readCount++;
    return entry;
  }
}
