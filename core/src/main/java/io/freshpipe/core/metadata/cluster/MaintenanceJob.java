package io.freshpipe.core.metadata.cluster;

import io.freshpipe.core.base.split.PartitionSplit;
import io.freshpipe.protocol.catalog.ErasureProgress;
import io.freshpipe.protocol.catalog.Erasures;
import io.freshpipe.protocol.catalog.RekeyProgress;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A split, a rekey or a batch of erasures. Each rewrites history, so they wait for each other, by
 * the rule in {@link #blocks}. A job is a function of the metadata, whose fields release 0.4.0
 * reads too. See journal/maintenance-jobs.md.
 *
 * @param subject what the job changes, as the status names it
 * @param waitReason why it stays in {@code phase}; set only in a status, and null if it is unknown
 */
public record MaintenanceJob(Kind kind, String subject, Phase phase, @Nullable String waitReason) {
  /** The kinds, in the order in which they are listed. */
  public enum Kind {
    ERASURE_BATCH("a batch of erasures"),
    REKEY("a rekey"),
    SPLIT("a split");

    private final String description;

    Kind(String description) {
      this.description = description;
    }
  }

  /** The phases of all kinds. Each kind takes its own in this order. */
  public enum Phase {
    /** The job is requested, and has changed nothing. */
    PENDING,
    /** Replicas report the ids of a batch's events. */
    COLLECTING,
    /** A batch has all ids, and waits until no leader can append its events. */
    STARTING,
    /** Replicas rewrite their history without a batch's events. */
    REWRITING,
    /** Feature groups are replayed from the rewritten history. */
    REBUILDING,
    /** Nodes delete the files and objects that a batch has replaced. */
    PURGING,
    /** A split's children, or a rekey's workers, copy history. */
    COPYING,
    /** A rekey follows the ends of the logs. */
    CATCHING_UP,
    /** A split's children, or the producers of a rekeyed stream, take over. */
    SWITCHING
  }

  private MaintenanceJob(Kind kind, String subject, Phase phase) {
    this(kind, subject, phase, null);
  }

  /** Returns the unfinished jobs. A batch that purges can be listed beside the next. */
  public static List<MaintenanceJob> listJobs(ClusterMetadata metadata) {
    List<MaintenanceJob> jobs = new ArrayList<>();
    Erasures erasures = metadata.catalog().getErasures();
    Phase runningPhase = findRunningBatchPhase(erasures.progress());
    if (runningPhase != null) {
      jobs.add(new MaintenanceJob(Kind.ERASURE_BATCH, "running batch", runningPhase));
    }
    Phase nextPhase = findNextBatchPhase(erasures);
    if (nextPhase != null) {
      jobs.add(new MaintenanceJob(Kind.ERASURE_BATCH, "next batch", nextPhase));
    }
    for (StreamSchema stream : metadata.catalog().streams()) {
      for (StreamSchema.KeyBinding key : stream.keys()) {
        if (key.isRekeying()) {
          jobs.add(new MaintenanceJob(Kind.REKEY, nameKey(stream, key), getPhase(key.progress())));
        }
      }
    }
    PartitionSplit split = metadata.getSplit();
    Phase splitPhase =
        switch (split.phase()) {
          case IDLE -> null;
          case PENDING -> Phase.PENDING;
          case COPYING -> Phase.COPYING;
          case SWITCHING -> Phase.SWITCHING;
        };
    if (splitPhase != null) {
      jobs.add(new MaintenanceJob(Kind.SPLIT, split.getTargetCount() + " partitions", splitPhase));
    }
    return jobs;
  }

  /** Returns why a job of {@code kind} must not start, or null if no other job is the reason. */
  public static @Nullable String findConflict(Kind kind, ClusterMetadata metadata) {
    return listJobs(metadata).stream()
        .filter(job -> job.blocks(kind))
        .map(job -> job.kind.description + " is running")
        .findFirst()
        .orElse(null);
  }

  /** Returns the phase of the last batch that has started, or null if that is complete. */
  public static @Nullable Phase findRunningBatchPhase(ErasureProgress progress) {
    if (progress.rewrittenId() < progress.batchId()) {
      return Phase.REWRITING;
    }
    if (progress.rebuiltId() < progress.rewrittenId()) {
      return Phase.REBUILDING;
    }
    return progress.isBatchRunning() ? Phase.PURGING : null;
  }

  /** Returns the phase of the erasures that no batch has started with, or null without any. */
  public static @Nullable Phase findNextBatchPhase(Erasures erasures) {
    if (erasures.getResendFilter().isCollecting()) {
      return Phase.COLLECTING;
    }
    if (erasures.isBatchRequested()) {
      return Phase.STARTING;
    }
    return erasures.progress().batchId() < erasures.lastId() ? Phase.PENDING : null;
  }

  public static String nameKey(StreamSchema stream, StreamSchema.KeyBinding key) {
    return stream.name() + " by " + key.entity();
  }

  public MaintenanceJob withWaitReason(@Nullable String reason) {
    return new MaintenanceJob(kind, subject, phase, reason);
  }

  /** A rekey goes first, since a view waits for it. */
  private boolean blocks(Kind other) {
    return other != kind
        && switch (kind) {
          case REKEY -> true;
          case SPLIT -> phase != Phase.PENDING;
          case ERASURE_BATCH -> phase != Phase.PENDING && other == Kind.SPLIT;
        };
  }

  private static Phase getPhase(@Nullable RekeyProgress progress) {
    if (progress == null) {
      return Phase.PENDING;
    }
    if (progress.isHandover() || progress.holdsWrites()) {
      return Phase.SWITCHING;
    }
    return progress.isHistoryCopied() ? Phase.CATCHING_UP : Phase.COPYING;
  }
}
