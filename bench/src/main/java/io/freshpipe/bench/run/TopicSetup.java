package io.freshpipe.bench.run;

import io.freshpipe.bench.workload.StreamModel;
import io.freshpipe.bench.workload.WorkloadFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/** Gives each stream a Kafka topic of the same name. */
final class TopicSetup {
  private static final int PARTITIONS_PER_NODE = 2;
  private static final int MAX_REPLICA_COUNT = 3;

  private TopicSetup() {}

  static void attachTopics(RunContext context, TopicOptions options)
      throws IOException, InterruptedException, ExecutionException {
    Map<String, Object> streams = new TreeMap<>();
    try (Admin kafka =
        Admin.create(Map.<String, Object>of("bootstrap.servers", options.bootstrapServers()))) {
      short replicaCount =
          (short) Math.min(MAX_REPLICA_COUNT, kafka.describeCluster().nodes().get().size());
      int partitionCount = PARTITIONS_PER_NODE * context.workload().getScale().nodeCount();
      Set<String> existingNames = kafka.listTopics().names().get();
      for (StreamModel stream : context.workload().getStreams()) {
        if (!existingNames.contains(stream.name())) {
          kafka
              .createTopics(List.of(new NewTopic(stream.name(), partitionCount, replicaCount)))
              .all()
              .get();
        }
        streams.put(
            stream.name(),
            Map.of(
                "topic",
                Map.of("cluster", options.cluster(), "name", stream.name(), "start", "latest")));
      }
    }
    context.admin().applyYaml(WorkloadFile.formatYaml(Map.of("streams", streams)), 0);
  }
}
