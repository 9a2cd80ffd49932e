package io.freshpipe.core.controller;

import io.freshpipe.core.compute.pipeline.LookupCheck;
import io.freshpipe.core.compute.pipeline.PipelineException;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult.Status;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.TableSchema;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The effects of commands on tables, whose stream and view change only together, and on lookups.
 */
final class TableCommands {
  /** The name of a reservation that has the time of the last drop in place of a hash. */
  private static final String DROP_MARKER = TableSchema.ENTITY_PREFIX;

  private static final long RECENT_DROP_MILLIS = TimeUnit.DAYS.toMillis(30);

  private TableCommands() {}

  /** Returns the refusal of a command that names a table as a stream or view, or null. */
  static @Nullable CommandEffect refuseCommand(AdminCommand command, Catalog catalog) {
    String name =
        switch (command) {
          case AdminCommand.ViewCommand viewCommand -> viewCommand.view();
          case AdminCommand.DropView drop -> drop.view();
          case AdminCommand.DropStream drop -> drop.stream();
          default -> null;
        };
    return name == null || catalog.findTable(name) == null
        ? null
        : CommandEffect.changeNothing(
            Status.BAD_REQUEST,
            "%s is a table, which has no versions to manage; 'freshpipe drop --table %1$s' deletes it"
                .formatted(name));
  }

  /** Returns {@code effect}, or a refusal if it takes from a lookup what that reads. */
  static CommandEffect keepLookupSources(AdminCommand command, CommandEffect effect) {
    boolean canRemoveSource =
        command instanceof AdminCommand.ViewCommand
            || command instanceof AdminCommand.DropView
            || command instanceof AdminCommand.DropTable;
    return canRemoveSource ? Objects.requireNonNullElse(findLookupRefusal(effect), effect) : effect;
  }

  static @Nullable CommandEffect findLookupRefusal(CommandEffect effect) {
    Catalog catalog = effect.catalog();
    try {
      if (catalog != null) {
        LookupCheck.checkLookups(catalog);
      }
      return null;
    } catch (PipelineException e) {
      return CommandEffect.changeNothing(
          Status.CONFLICT,
          "this would break " + e.getMessage() + "; first apply the lookup as 'none'");
    }
  }

  static CommandEffect dropTable(String name, Catalog catalog, long timeMillis) {
    StreamSchema table = catalog.findTable(name);
    if (table == null) {
      return CommandEffect.changeNothing(Status.BAD_REQUEST, "table " + name + " does not exist");
    }
    return CommandEffect.changeCatalog(
        "table " + name + " is dropped",
        (canRestoreErasedRows(table) ? recordDrop(catalog, timeMillis) : catalog)
            .withViews(
                catalog.views().stream()
                    .filter(view -> !view.definition().name().equals(name))
                    .toList())
            .withStreams(
                catalog.streams().stream().filter(other -> other.id() != table.id()).toList()));
  }

  /** Only a table that reads a topic can receive an erased row again. */
  static boolean canRestoreErasedRows(StreamSchema table) {
    return table.topic() != null && TableSchema.findEntity(table) != null;
  }

  /** Returns whether such a table was dropped so recently that it may be applied again. */
  static boolean hasRecentDrop(Catalog catalog, long timeMillis) {
    return catalog.droppedVersions().stream()
        .anyMatch(
            dropped ->
                dropped.name().equals(DROP_MARKER)
                    && timeMillis - dropped.definitionHash() < RECENT_DROP_MILLIS);
  }

  private static Catalog recordDrop(Catalog catalog, long timeMillis) {
    return catalog.withDroppedVersions(
        Stream.concat(
                catalog.droppedVersions().stream()
                    .filter(dropped -> !dropped.name().equals(DROP_MARKER)),
                Stream.of(new Catalog.DroppedVersion(DROP_MARKER, 1, timeMillis)))
            .toList());
  }
}
