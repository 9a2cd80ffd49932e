package io.freshpipe.core.metadata.cluster;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.freshpipe.core.metadata.topic.TopicKey;
import java.util.List;
import java.util.stream.Stream;

/** An operator's change to the cluster metadata. Any node accepts one. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface AdminCommand {
  /**
   * Adds what a pipeline file defines.
   *
   * @param maxRate the cap on each new replay in events a second, or 0 for none
   * @param rebuild whether new versions replay all features, instead of reusing stored ones
   * @param dryRun whether to report the changes without making them
   * @param force whether a change may delete events
   * @param allowedNames the patterns of {@code NamePatterns} for all that it may change or use. Any
   *     pattern needs feature level 5
   */
  record Apply(
      String yaml,
      long maxRate,
      boolean rebuild,
      boolean dryRun,
      boolean force,
      List<String> allowedNames)
      implements AdminCommand {
    public Apply(String yaml, long maxRate, boolean rebuild, boolean dryRun, boolean force) {
      this(yaml, maxRate, rebuild, dryRun, force, List.of());
    }

    public Apply(String yaml, long maxRate, boolean rebuild, boolean dryRun) {
      this(yaml, maxRate, rebuild, dryRun, false);
    }

    public Apply(String yaml, long maxRate) {
      this(yaml, maxRate, false, false);
    }
  }

  /** A command for one version of a view. */
  sealed interface ViewCommand extends AdminCommand {
    String view();

    int version();
  }

  /** Stops a replay and keeps its progress. */
  record Pause(String view, int version) implements ViewCommand {}

  /** Continues a paused replay. */
  record Resume(String view, int version) implements ViewCommand {}

  /** Removes a version that is not {@code READY}. */
  record Cancel(String view, int version) implements ViewCommand {}

  /** Makes a {@code READY} version active. {@code force} allows changes that break readers. */
  record Promote(String view, int version, boolean force) implements ViewCommand {
    public Promote(String view, int version) {
      this(view, version, false);
    }
  }

  /** Removes an inactive version. */
  record Drop(String view, int version) implements ViewCommand {}

  /** Removes all versions of a view. */
  record DropView(String view) implements AdminCommand {}

  /** Removes a stream that no view uses, and its events. */
  record DropStream(String stream) implements AdminCommand {}

  /** Removes a table and its rows. It needs feature level 5. */
  record DropTable(String table) implements AdminCommand {}

  /**
   * Erases keys, all or none. Only the outcome is stored, which has no key.
   *
   * @param isUrgent whether its batch starts without delay
   * @param secret a random number, used if the catalog has no secret
   * @param surrogate a random number, which also seeds the surrogates of {@code furtherKeys}
   * @param furtherKeys empty below feature level 5, whose metadata leader may ignore them
   */
  record Erase(
      String entity,
      String key,
      boolean isUrgent,
      long secret,
      long surrogate,
      List<String> furtherKeys)
      implements AdminCommand {
    public Erase(String entity, String key, boolean isUrgent, long secret, long surrogate) {
      this(entity, key, isUrgent, secret, surrogate, List.of());
    }

    public List<String> listKeys() {
      return Stream.concat(Stream.of(key), furtherKeys.stream()).toList();
    }

    @Override
    public String toString() {
      return "Erase[entity=" + entity + "]";
    }
  }

  /**
   * Records the end of a topic's initial load. A reader's node sends it, from feature level 4 on.
   *
   * @param startTime replaces the time of the {@code apply} as the load's start, unless it is lower
   */
  record EndTopicLoad(TopicKey key, long startTime, long endTime) implements AdminCommand {}

  /** Discards the changes that a restore has recorded for a stream's topics. */
  record AcceptRestoreLoss(String stream) implements AdminCommand {}

  /** Ends an upgrade by raising the feature level. Earlier releases can then no longer join. */
  record FinalizeUpgrade() implements AdminCommand {}

  /**
   * Starts to double the partition count, unless a split is running.
   *
   * @param partitionCount the expected result, which makes a repetition harmless; or 0
   */
  record SplitPartitions(int partitionCount) implements AdminCommand {}

  /** Abandons a split that has not begun to switch. */
  record CancelSplit() implements AdminCommand {}

  /**
   * Makes the first of {@code zones} that can lead a group do so. None restores balancing. It needs
   * feature level 5.
   */
  record SetLeaderZones(List<String> zones) implements AdminCommand {}

  /** Starts to move all replicas off a node, which then becomes {@code REMOVED}. */
  record Drain(int nodeId) implements AdminCommand {}
}
