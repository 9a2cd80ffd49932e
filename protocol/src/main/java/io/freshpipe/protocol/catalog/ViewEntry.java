package io.freshpipe.protocol.catalog;

import org.jspecify.annotations.Nullable;

/**
 * A view version with its mutable attributes.
 *
 * @param maxReplayRate the cap on replay in events a second for the whole cluster, or 0 for none
 * @param failure the reason for {@link ViewState#FAILED}
 */
public record ViewEntry(
    ViewDefinition definition,
    ViewState state,
    boolean active,
    long maxReplayRate,
    @Nullable String failure) {}
