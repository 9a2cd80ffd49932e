package io.freshpipe.server.topic;

import com.dynatrace.hash4j.hashing.Hashing;
import io.freshpipe.core.consensus.raft.ZoneLayout;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.message.SourcePart;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Assigns one part of a topic to whichever node leads {@code anchorPartition}. So readers leave a
 * failed, slow or draining node as quickly as leaderships do.
 */
record ReaderAssignment(StreamSchema stream, SourcePart part, int anchorPartition) {
  /**
   * Gives each topic one part for each node that is some partition's preferred leader, up to the
   * limit.
   */
  static List<ReaderAssignment> listAssignments(ClusterMetadata metadata) {
    Map<Integer, Integer> anchorsByNode = new TreeMap<>();
    ZoneLayout zones = metadata.createZoneLayout();
    for (int partition = 0; partition < metadata.getPartitionCount(); partition++) {
      anchorsByNode.putIfAbsent(
          zones.sortNodes(metadata.getPlacement(partition).target()).getFirst(), partition);
    }
    List<Integer> anchors = List.copyOf(anchorsByNode.values());
    int partCount = Math.min(anchors.size(), SourcePart.MAX_COUNT);
    List<ReaderAssignment> assignments = new ArrayList<>();
    for (StreamSchema stream : metadata.catalog().streams()) {
      // Topics with few partitions must not all start at the same node.
      int firstIndex =
          Math.floorMod(Hashing.komihash5_0().hashIntToLong(stream.id()), anchors.size());
      for (int index = 0; index < partCount && stream.getTopic().hasReader(); index++) {
        assignments.add(
            new ReaderAssignment(
                stream,
                new SourcePart(index, partCount),
                anchors.get((firstIndex + index) % anchors.size())));
      }
    }
    return assignments;
  }
}
