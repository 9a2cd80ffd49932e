package io.freshpipe.client;

/**
 * A client's counters since its start.
 *
 * @param unknownFieldCount ignored properties of the valid events that were written
 * @param resentWriteCount write requests after a batch's first
 * @param hedgedReadCount read requests after a key's first
 * @param wonHedgeCount those that gave their key's first answer
 * @param refusedHedgeCount hedges that were due, but that the hedge budget refused
 * @param bufferedBytes the estimated memory of the events that have no result yet
 */
public record ClientMetrics(
    long unknownFieldCount,
    long resentWriteCount,
    long hedgedReadCount,
    long wonHedgeCount,
    long refusedHedgeCount,
    long sentFrameCount,
    long bufferedBytes) {}
