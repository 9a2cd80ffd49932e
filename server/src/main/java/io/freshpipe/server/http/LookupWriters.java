package io.freshpipe.server.http;

import io.freshpipe.core.pipeline.LookupCompiler;
import io.freshpipe.core.pipeline.NamePatterns;
import io.freshpipe.core.pipeline.PipelineException;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.server.security.Principal;
import io.freshpipe.server.security.Role;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the tokens that a pipeline file's lookups would stop from writing a stream. */
final class LookupWriters {
  private LookupWriters() {}

  /** Returns why {@code yaml} needs {@code --force}, or null. */
  static @Nullable String findRefusal(String yaml, Catalog catalog, Caller caller) {
    List<Principal> writers =
        caller.authenticator().listPrincipals().stream()
            .filter(
                principal -> !principal.hasExpired() && principal.findRefusal(Role.WRITE) == null)
            .toList();
    if (writers.isEmpty()) {
      return null;
    }
    for (Map.Entry<String, List<String>> entry : readSourceNames(yaml).entrySet()) {
      StreamSchema stream = catalog.findStream(entry.getKey());
      NamePatterns names = caller.principal().names();
      // The command itself refuses a name that the caller may not use.
      if (stream == null
          || !names.containsName(stream.name())
          || !entry.getValue().stream().allMatch(names::containsName)) {
        continue;
      }
      List<String> tokenNames =
          writers.stream()
              .filter(
                  writer ->
                      writer.findNameRefusal(stream.name()) == null
                          && writer.findLookupRefusal(stream) == null
                          && writer.findReadRefusal(entry.getValue()) != null)
              .map(Principal::name)
              .toList();
      if (!tokenNames.isEmpty()) {
        return "the tokens %s could no longer write stream %s, whose lookups need the role 'read' for %s; replace or remove them, or pass --force"
            .formatted(tokenNames, stream.name(), entry.getValue());
      }
    }
    return null;
  }

  private static Map<String, List<String>> readSourceNames(String yaml) {
    try {
      return LookupCompiler.readSourceNames(yaml);
    } catch (PipelineException e) {
      // The command fails with all of the file's errors.
      return Map.of();
    }
  }
}
