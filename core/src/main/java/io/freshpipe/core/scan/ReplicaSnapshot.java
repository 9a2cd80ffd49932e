package io.freshpipe.core.scan;

import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.history.SegmentRange;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.record.RecordBatch;
import java.util.List;
import java.util.Map;

/**
 * A replica's records through {@code offset}, and the definitions that they are read with.
 *
 * @param ranges the sealed records, which stay readable until {@code release} runs
 * @param tail the later records
 * @param programs by feature group id
 */
public record ReplicaSnapshot(
    List<SegmentRange> ranges,
    List<RecordBatch> tail,
    long offset,
    Runnable release,
    Catalog catalog,
    Map<Integer, ViewProgram> programs) {}
