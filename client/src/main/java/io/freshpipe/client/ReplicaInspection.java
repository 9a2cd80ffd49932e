package io.freshpipe.client;

import io.freshpipe.protocol.message.Response;
import org.jspecify.annotations.Nullable;

/** One replica's status, or the reason why it gave none. Exactly one of the two is null. */
public record ReplicaInspection(
    int nodeId, Response.@Nullable ReplicaStatus status, @Nullable String error) {}
