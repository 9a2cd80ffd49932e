package io.freshpipe.client.routing;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.Session;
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
    private @Nullable Session answerSession;

    private Entry(KeyRead read) {
      this.read = read;
    }

    @Nullable Answer findAnswer() {
      return answer;
    }

    boolean isAnswerOf(Session session) {
      return session.equals(answerSession);
    }

    /** Ends one read. {@code deliveredAnswer} is null if it was refused. */
    void endRead(Session session, @Nullable Answer deliveredAnswer) {
      if (--readCount == 0) {
        entries.remove(read);
      } else if (deliveredAnswer != null) {
        answer = deliveredAnswer;
        answerSession = session;
      }
    }
  }

  Entry beginRead(KeyRead read) {
    Entry entry = entries.computeIfAbsent(read, Entry::new);
    entry.readCount++;
    return entry;
  }
}
