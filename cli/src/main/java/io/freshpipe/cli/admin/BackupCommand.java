package io.freshpipe.cli.admin;

import io.freshpipe.cli.node.SetRoleCommand;
import io.freshpipe.cli.node.VerifyBackupCommand;
import java.time.Instant;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands that manage the backups in the object store. */
@Command(
    name = "backup",
    description = "Creates, lists, verifies and deletes backups in the object store.",
    subcommands = {
      BackupCommand.Create.class,
      BackupCommand.ListAll.class,
      VerifyBackupCommand.class,
      SetRoleCommand.class,
      BackupCommand.Delete.class
    },
    footer = {"%nExamples:", "  freshpipe backup create", "  freshpipe backup list"})
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class BackupCommand {
  private static final String PATH = "/v1/backups";

  private BackupCommand() {}

  private static String formatBackup(JsonNode backup) {
    long timeMillis = backup.path("time").asLong();
    return "%-30s  %-10s  %s  %s"
        .formatted(
            backup.path("backup_id").asString(),
            backup.path("state").asString(),
            timeMillis == 0 ? "" : Instant.ofEpochMilli(timeMillis),
            backup.path("problem").asString(""))
        .strip();
  }

  @Command(
      name = "create",
      description = "Backs up the running cluster, with every event acknowledged so far.",
      footer = {"%nExample:", "  freshpipe backup create --json"})
  static final class Create implements Runnable {
    @Mixin private ClientOptions options;

    @Override
    public void run() {
      try (ApiClient api = options.createApiClient()) {
        JsonNode backup = api.callRoute("POST", PATH);
        options.printResult(backup, () -> formatBackup(backup));
      }
    }
  }

  @Command(
      name = "list",
      description = "Lists the backups and continuous uploads, oldest first.",
      footer = {"%nExample:", "  freshpipe backup list"})
  static final class ListAll implements Runnable {
    @Mixin private ClientOptions options;

    @Override
    public void run() {
      try (ApiClient api = options.createApiClient()) {
        JsonNode result = api.getJson(PATH);
        options.printResult(
            result,
            () ->
                result
                    .path("backups")
                    .valueStream()
                    .map(BackupCommand::formatBackup)
                    .collect(Collectors.joining("\n")));
      }
    }
  }

  @Command(
      name = "delete",
      description =
          "Deletes a backup, or the continuous upload of a cluster that will never run again.",
      footer = {"%nExample:", "  freshpipe backup delete 1799496000-3f9a1c0d5e7b2a46"})
  static final class Delete implements Runnable {
    @Mixin private ClientOptions options;

    @Parameters(paramLabel = "ID", description = "An id from 'backup list'.")
    private String id;

    @Option(
        names = "--force",
        description =
            "Confirms that the cluster of a latest-... id, which was not restored from this one, will never run again.")
    private boolean isForced;

    @Override
    public void run() {
      try (ApiClient api = options.createApiClient()) {
        options.printMessage(
            api.callRoute(
                "DELETE",
                PATH + "/" + ApiClient.encodePathSegment(id) + (isForced ? "?force=true" : "")));
      }
    }
  }
}
