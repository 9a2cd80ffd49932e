package io.freshpipe.core.storage.history;

import io.freshpipe.core.base.runtime.SlicedTask;
import io.freshpipe.protocol.MalformedDataException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Verifies one local segment, and records the outcome in its health. Returns whether it passed. */
final class ScrubTask implements SlicedTask<Boolean> {
  private final Segment segment;
  private @Nullable FileVerifier verifier;

  ScrubTask(Segment segment) {
    this.segment = segment;
    segment.pin();
  }

  @Override
  public @Nullable Boolean runSlice() {
    try {
      if (verifier == null) {
        verifier = new FileVerifier(segment.openFileForRandomReads(), segment.getName());
      } else if (verifier.hasRemaining()) {
        verifier.readChunk();
      } else {
        segment.markVerified(verifier.verifyFile());
        return true;
      }
      return null;
    } catch (IOException | MalformedDataException e) {
      segment.markDamaged(e);
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    segment.unpin();
    if (verifier != null) {
      verifier.close();
    }
  }
}
