package io.freshpipe.core.base.runtime;

import io.freshpipe.protocol.VersionRange;

/**
 * The feature level in the metadata decides which formats nodes may write and send. A release that
 * adds anything that the previous one could not read or safely ignore adds a level, and uses the
 * addition only from that level on. Until an operator raises the level, the previous release can
 * therefore run beside it, or replace it.
 */
public final class FeatureLevels {
  /** The level in metadata that releases before 0.2.0 stored. */
  public static final int FIRST = 1;

  /** The highest level in metadata that release 0.2.0 stored. */
  public static final int SECOND = 2;

  /** The level of release 0.3.0. Stored metadata with a lower level is read as having this one. */
  public static final int THIRD = 3;

  /** The level of release 0.4.0. */
  public static final int FOURTH = 4;

  /** The level of the formats and messages that release 0.4.0 cannot read or safely ignore. */
  public static final int FIFTH = 5;

  /**
   * The levels that this release can run at. It refuses the frames of a peer that runs at a lower
   * one, and raises a lower stored one after a full stop.
   */
  public static final VersionRange SUPPORTED = new VersionRange(FOURTH, FIFTH);

  private FeatureLevels() {}
}
