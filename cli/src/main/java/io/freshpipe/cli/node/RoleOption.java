package io.freshpipe.cli.node;

import io.freshpipe.core.operations.backup.RestorePoint;
import io.freshpipe.core.operations.backup.RoleSelector;
import io.freshpipe.core.storage.objects.RestoreRole;
import io.freshpipe.core.storage.objects.RoleRecord;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --role} option of the commands that restore a backup. */
public final class RoleOption {
  @Option(
      names = "--role",
      paramLabel = "rehearsal|replacement",
      description =
          "With --backup: later restores of the original's backups apply the erasures of a replacement, but not of a rehearsal. Default: rehearsal while the original or its replacement runs, and otherwise replacement.")
  @Nullable RestoreRole role;

  public boolean isPresent() {
    return role != null;
  }

  /** Without the option, it can observe the object store for some seconds. */
  public RoleRecord selectRole(RestorePoint point) throws IOException {
    return role != null
        ? new RoleRecord(role, true)
        : new RoleRecord(
            RoleSelector.selectDefaultRole(
                point, System.currentTimeMillis(), RoleOption::sleepMillis),
            false);
  }

  static void sleepMillis(long millis) {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
  }

  /** Returns the consequence of {@code record}, and how to change it. */
  public static String describeRole(RoleRecord record) {
    return switch (record.role()) {
      case REHEARSAL ->
          "The cluster is a rehearsal, so its erasures do not apply to later restores of the original. If it replaces the original, run 'freshpipe backup set-role'.";
      case REPLACEMENT ->
          record.isDeclared()
              ? "The cluster is a replacement, so its erasures apply to later restores of the original."
              : "The cluster is a replacement by default. Once it has erased a key, a restore of the original's backups needs 'freshpipe backup set-role' first.";
    };
  }
}
