package io.freshpipe.client.routing;

import java.util.concurrent.atomic.LongAdder;

/** The counters behind {@code ClientMetrics}. Any thread may read them. */
final class Counters {
  final LongAdder unknownFieldCount = new LongAdder();
  final LongAdder resentWriteCount = new LongAdder();
  final LongAdder hedgedReadCount = new LongAdder();
  final LongAdder wonHedgeCount = new LongAdder();
  final LongAdder refusedHedgeCount = new LongAdder();
  final LongAdder sentFrameCount = new LongAdder();
}
