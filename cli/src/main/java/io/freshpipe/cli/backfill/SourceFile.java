package io.freshpipe.cli.backfill;

import io.freshpipe.client.InputMapping;
import java.nio.file.Path;
import java.util.function.Consumer;

/** One file of an import, and what is needed to read it. {@code warningSink} is thread-safe. */
record SourceFile(
    Path path, InputMapping mapping, InputOptions options, Consumer<String> warningSink) {
  SourceFile withoutWarnings() {
    return new SourceFile(path, mapping, options, _ -> {});
  }
}
