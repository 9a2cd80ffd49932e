package io.freshpipe.core.base.runtime;

import io.freshpipe.protocol.MalformedDataException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a compiler, which changes no state, on a user's definition. Any failure fails only the task:
 * every node compiles the same definitions at each start, so halting would stop the cluster.
 *
 * @param compiler runs one slice, and returns null until the last
 */
public record CompilationTask<T>(Supplier<@Nullable T> compiler) implements SlicedTask<T> {
  @Override
  public @Nullable T runSlice() {
    try {
      return compiler.get();
    } catch (RuntimeException | StackOverflowError | LinkageError e) {
      throw new MalformedDataException("the compiler failed with " + e, e);
    }
  }
}
