package io.freshpipe.bench.oracle;

import io.freshpipe.bench.workload.GeneratedEvent;

/**
 * An event at a position of one key's log.
 *
 * @param offset the event's offset if {@code exactOffset}, and otherwise an upper limit
 */
public record LoggedEvent(GeneratedEvent event, long offset, boolean exactOffset) {}
