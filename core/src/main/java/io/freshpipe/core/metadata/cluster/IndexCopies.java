package io.freshpipe.core.metadata.cluster;

import java.util.List;
import java.util.stream.Stream;

/**
 * The index nodes of one partition. Both lists are empty in a cluster whose replicas serve reads.
 *
 * @param target the nodes that should hold a copy
 * @param leaving the nodes that keep theirs until all of {@code target} serve
 */
public record IndexCopies(List<Integer> target, List<Integer> leaving) {
  public static final int COPY_COUNT = 2;
  public static final IndexCopies NONE = new IndexCopies(List.of(), List.of());

  public IndexCopies {
    target = List.copyOf(target);
    leaving = List.copyOf(leaving);
  }

  /** Returns {@code target}, then {@code leaving}. */
  public List<Integer> getHosts() {
    return leaving.isEmpty() ? target : Stream.concat(target.stream(), leaving.stream()).toList();
  }

  public IndexCopies moveCopy(int donorId, int receiverId) {
    return new IndexCopies(
        target.stream().map(nodeId -> nodeId == donorId ? receiverId : nodeId).toList(),
        Stream.concat(leaving.stream().filter(nodeId -> nodeId != receiverId), Stream.of(donorId))
            .toList());
  }
}
