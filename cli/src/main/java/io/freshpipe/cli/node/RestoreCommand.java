package io.freshpipe.cli.node;

import io.freshpipe.cli.error.CommandException;
import io.freshpipe.core.controller.ControlPlane;
import io.freshpipe.core.operations.backup.RestorePoint;
import io.freshpipe.core.storage.objects.RoleRecord;
import io.freshpipe.server.StorageFormatter;
import io.freshpipe.server.config.NodeConfig;
import io.freshpipe.server.config.NodeConfigFile;
import io.freshpipe.server.config.SecurityFiles;
import io.freshpipe.server.disk.DataDirectory;
import io.freshpipe.server.disk.DiskFileStore;
import io.freshpipe.server.disk.OpenMarker;
import io.freshpipe.server.objects.ObjectStores;
import io.freshpipe.server.security.RevokedNodes;
import io.freshpipe.server.security.TokenFile;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code restore} command. */
@Command(
    name = "restore",
    description =
        "Creates a founding node's storage from a backup in the object store, or marks a stopped node's data_dir as a restored cold copy. Run it on every node.",
    footer = {
      "%nExamples:",
      "  freshpipe restore --config node.yaml --backup latest",
      "  freshpipe restore --config node.yaml --time 2027-01-08T14:05Z"
    })
@SuppressWarnings("NullAway.Init") // Fields are injected by picocli.
public final class RestoreCommand implements Callable<Integer> {
  /**
   * A time from an earlier restore would not tell clients, and one far ahead would block the next.
   */
  private static final Duration MAX_TIME_AGE = Duration.ofDays(1);

  private static final Duration MAX_TIME_LEAD = Duration.ofMinutes(5);

  @Spec CommandSpec spec;

  @Mixin ConfigOption configOption = new ConfigOption();

  @Option(
      names = "--backup",
      paramLabel = "ID",
      description =
          "An id from 'backup list', or 'latest' for all that a lost cluster has uploaded. data_dir must be empty.")
  @Nullable String backupId;

  @Mixin RoleOption roleOption = new RoleOption();

  @Option(
      names = "--time",
      paramLabel = "TIME",
      description =
          "For a cold copy: the current time in ISO 8601, with an offset. Its minute identifies the restore, so give every node the same.")
  @Nullable OffsetDateTime restoreTime;

  @Override
  public Integer call() throws IOException {
    if (backupId == null && roleOption.isPresent()) {
      throw new ParameterException(spec.commandLine(), "--role requires --backup");
    } else if (backupId != null && restoreTime == null) {
      restoreBackup(backupId);
    } else if (backupId == null && restoreTime != null) {
      markColdCopy(restoreTime.toInstant().truncatedTo(ChronoUnit.MINUTES));
    } else {
      throw new ParameterException(
          spec.commandLine(), "exactly one of --backup and --time is required");
    }
    return ExitCode.OK;
  }

  /** Returns what an operator must know of a restored cluster's contents. */
  public static String describeRestorePoint(RestorePoint point) {
    return "The backup has every event that was acknowledged before %s. Resend the later ones: each may be missing for some or all of its keys."
        .formatted(Instant.ofEpochMilli(point.completeTime()));
  }

  private void restoreBackup(String id) throws IOException {
    NodeConfig config = NodeConfigFile.readConfig(configOption.path);
    RestorePoint point = ObjectStores.openBackups(config.objectStore()).readRestorePoint(id);
    StorageFormatter formatter = new StorageFormatter(config, point, roleOption.selectRole(point));
    if (formatter.mustJoinEmpty(config, RoleOption::sleepMillis)) {
      spec.commandLine()
          .getOut()
          .println(
              "An earlier restore of this backup started without node %d, so %s stays empty. Start the node: it copies the data of the other nodes, whether you restart them or restore them again. %s"
                  .formatted(
                      config.getNodeId(), config.dataDirectory(), describeRestorePoint(point)));
      return;
    }
    formatter.formatStorage(config);
    spec.commandLine()
        .getOut()
        .println(
            "Restored %s for node %d. %s"
                .formatted(
                    config.dataDirectory(), config.getNodeId(), describeRestorePoint(point)));
    RoleRecord role = formatter.findRole();
    if (role != null) {
      spec.commandLine().getOut().println(RoleOption.describeRole(role));
    }
  }

  private void markColdCopy(Instant time) throws IOException {
    Instant now = Instant.now();
    if (time.isBefore(now.minus(MAX_TIME_AGE)) || time.isAfter(now.plus(MAX_TIME_LEAD))) {
      throw new CommandException(
          "--time is "
              + time
              + ", but must be within the day before the current time, "
              + now.truncatedTo(ChronoUnit.MINUTES));
    }
    NodeConfig config = NodeConfigFile.readConfig(configOption.path);
    if (DataDirectory.isEmptyOrAbsent(config.dataDirectory())) {
      throw new CommandException(
          "data_dir " + config.dataDirectory() + " is empty; copy the node's backup into it first");
    }
    List<String> foreignMarkers = OpenMarker.listForeignMarkers(config.dataDirectory());
    if (!foreignMarkers.isEmpty()) {
      throw new CommandException(
          "data_dir %s has files of two copies: %s is not in the history of the one that was copied last. If the backup lacks that file, empty data_dir, and copy the backup into it again. Otherwise the backup was written over one from before a restore or a disk replacement. If only this node is affected, start it with an empty data_dir; if not, use another backup, or delete that file from data_dir to accept that answers may mix the events of both"
              .formatted(config.dataDirectory(), String.join(", ", foreignMarkers)));
    }
    if (OpenMarker.hasSkippedFiles(config.dataDirectory())) {
      throw new CommandException(
          "data_dir %s still has its files from after the backup, which a copy such as 'cp -u' does not replace; empty data_dir, and copy the backup into it again"
              .formatted(config.dataDirectory()));
    }
    SecurityFiles security = config.security();
    TokenFile tokens = security == null ? null : TokenFile.readFile(security.tokensFile());
    try (DataDirectory directory =
        DataDirectory.openDirectory(
            config.dataDirectory(), config.clusterId(), config.getNodeId())) {
      DiskFileStore files = new DiskFileStore(directory, config.diskReserveBytes());
      ControlPlane.markRestored(files, time);
      if (tokens != null) {
        RevokedNodes.storeAtRestore(files, tokens);
      }
    }
    spec.commandLine()
        .getOut()
        .println("Marked %s as restored at %s.".formatted(config.dataDirectory(), time));
  }
}
