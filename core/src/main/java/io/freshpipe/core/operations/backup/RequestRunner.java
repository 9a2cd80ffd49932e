package io.freshpipe.core.operations.backup;

import java.io.IOException;
import java.util.Collection;
import java.util.List;

/** Runs independent requests to the object store, perhaps concurrently. */
public interface RequestRunner {
  /** Returns the results in the order of {@code inputs}, or throws the first failure. */
  <T, R> List<R> runRequests(Collection<T> inputs, StoreRequest<T, R> request) throws IOException;

  /** A blocking function. */
  interface StoreRequest<T, R> {
    R apply(T input) throws IOException;
  }
}
