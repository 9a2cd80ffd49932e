package io.freshpipe.core.metadata.cluster;

/**
 * The committed result of an admin command. A resent command gets it instead of running again.
 *
 * @param version the metadata version that the command produced
 */
public record CommandOutcome(long commandId, long version, AdminResult result) {}
