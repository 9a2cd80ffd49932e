package io.freshpipe.core.storage.history;

import io.freshpipe.protocol.catalog.Catalog;
import java.util.BitSet;
import java.util.function.IntToLongFunction;

/**
 * The records whose copies a lookup searches for. Workers read it, so it must not change.
 *
 * @param candidates the indexes of those among {@code records}
 * @param catalog tells which stored records have expired, and so are no copies
 * @param sendTimes by index, when a record was sent to a topic that is read late; otherwise 0
 * @param evictedEndTime the log append time below which the caller may have forgotten resend
 *     windows
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
public record DuplicateQuery(
    byte[] records,
    BitSet candidates,
    Catalog catalog,
    IntToLongFunction sendTimes,
    long evictedEndTime) {}
