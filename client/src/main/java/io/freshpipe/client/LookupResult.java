package io.freshpipe.client;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * How a write filled one looked-up field.
 *
 * @param status {@code FRESH}; {@code SKIPPED} if the event has no key for it; or {@code REFUSED}
 *     if the lookup failed, so that the event has an evaluation error in the field
 * @param stalenessBoundMillis the greatest bound of its reads; empty unless {@code FRESH}
 * @param error the reason for {@code REFUSED}
 */
public record LookupResult(
    ReadStatus status, OptionalLong stalenessBoundMillis, @Nullable String error) {}
