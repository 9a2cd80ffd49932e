package io.freshpipe.core.metadata.topic;

import org.jspecify.annotations.Nullable;

/**
 * The progress of one reader. Record counts are differences of offsets, so they include transaction
 * markers and compacted records.
 *
 * @param partIndex which share of the topic's partitions the reader has, out of {@code partCount}
 * @param lagRecordCount the records below the last known end offsets that are not yet read
 * @param loadedRecordCount those of the initial load's {@code loadRecordCount} that are read
 * @param expiredRecordCount the records that were skipped as past the stream's retention
 * @param problem why the reader proves no bound, or null
 * @param unusableSchemaId the missing or unusable schema for which a record waits, or null
 * @param tombstoneCount the tombstones that a stream's reader has ignored since it started
 * @param otherKeyCount the rows that a table's reader has met since then, whose record has another
 *     key
 */
public record TopicReaderStatus(
    String stream,
    String topic,
    int partIndex,
    int partCount,
    long lagRecordCount,
    long loadedRecordCount,
    long loadRecordCount,
    long expiredRecordCount,
    @Nullable String problem,
    @Nullable Integer unusableSchemaId,
    long tombstoneCount,
    long otherKeyCount) {
  public TopicReaderStatus withProblem(String newProblem) {
    return withProblem(newProblem, null);
  }

  public TopicReaderStatus withProblem(String newProblem, @Nullable Integer newUnusableSchemaId) {
    return new TopicReaderStatus(
        stream,
        topic,
        partIndex,
        partCount,
        lagRecordCount,
        loadedRecordCount,
        loadRecordCount,
        expiredRecordCount,
        newProblem,
        newUnusableSchemaId,
        tombstoneCount,
        otherKeyCount);
  }
}
