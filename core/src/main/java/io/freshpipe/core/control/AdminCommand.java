package io.freshpipe.core.control;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** An operator's change to the cluster metadata. Any node accepts one. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface AdminCommand {
  /**
   * Adds what a pipeline file defines.
   *
   * @param maxRate the cap on each new replay in events a second, or 0 for none
   */
  record Apply(String yaml, long maxRate) implements AdminCommand {}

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

  /** Makes a {@code READY} version active. */
  record Promote(String view, int version) implements ViewCommand {}

  /** Removes an inactive version. */
  record Drop(String view, int version) implements ViewCommand {}

  /** Starts to move all replicas off a node, which then becomes {@code REMOVED}. */
  record Drain(int nodeId) implements AdminCommand {}
}
