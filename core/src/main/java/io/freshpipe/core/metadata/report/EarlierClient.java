package io.freshpipe.core.metadata.report;

/** A connected Java client from before release 0.5.0, which cannot make lookups. */
public record EarlierClient(String tokenName, String address) {}
