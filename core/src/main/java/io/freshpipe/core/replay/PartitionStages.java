package io.freshpipe.core.replay;

import io.freshpipe.core.index.Index;
import io.freshpipe.core.partition.PartitionLog;
import io.freshpipe.core.processor.Processor;

/** The stages of one replica, which a view version joins once it is built. */
public record PartitionStages(int partition, PartitionLog log, Processor processor, Index index) {}
