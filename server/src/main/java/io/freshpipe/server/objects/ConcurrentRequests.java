package io.freshpipe.server.objects;

import io.freshpipe.core.backup.RequestRunner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Runs requests on virtual threads, since each mostly waits for the store. */
final class ConcurrentRequests implements RequestRunner {
  private static final int MAX_REQUEST_COUNT = 32;

  @Override
  public <T, R> List<R> runRequests(Collection<T> inputs, StoreRequest<T, R> request)
      throws IOException {
    Function<T, R> uncheckedRequest =
        input -> {
          try {
            return request.apply(input);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    try {
      return inputs.stream()
          .gather(Gatherers.mapConcurrent(MAX_REQUEST_COUNT, uncheckedRequest))
          .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
