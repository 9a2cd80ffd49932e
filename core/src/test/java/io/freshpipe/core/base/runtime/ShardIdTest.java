package io.freshpipe.core.base.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.MalformedDataException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardIdTest {
  @ParameterizedTest
  @CsvSource({"1,1", "1,4", "2,3", "4,4", "4,6", "7,64"})
  void shardsOverlapExactlyIfTheyShareAGroup(int firstCount, int secondCount) {
    Set<List<Integer>> ownerPairs = new HashSet<>();
    for (int groupId = -1; groupId < 20_000; groupId++) {
      ownerPairs.add(
          List.of(
              ShardId.selectOwnerIndex(groupId, firstCount),
              ShardId.selectOwnerIndex(groupId, secondCount)));
    }
    for (ShardId first : ShardId.listShards(firstCount)) {
      for (ShardId second : ShardId.listShards(secondCount)) {
        assertThat(first.overlaps(second))
            .isEqualTo(second.overlaps(first))
            .isEqualTo(ownerPairs.contains(List.of(first.index(), second.index())));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1,60,4", "12,160,4", "89,160,4", "100,60,2"})
  void partitionsOfOneCopysetAreSpreadEvenly(int distance, int partitionCount, int shardCount) {
    int[] counts = new int[shardCount + 1];
    IntStream.range(0, partitionCount)
        .forEach(index -> counts[ShardId.selectOwnerIndex(index * distance, shardCount)]++);

    assertThat(IntStream.of(counts).max().orElseThrow())
        .isLessThanOrEqualTo(partitionCount / shardCount * 13 / 10);
  }

  @Test
  void indexBeyondTheCountIsMalformed() {
    assertThatThrownBy(() -> ShardId.readFrom(new ByteReader(new byte[] {3, 2})))
        .isInstanceOf(MalformedDataException.class);
  }
}
