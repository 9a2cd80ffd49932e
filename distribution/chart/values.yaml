# format or restore creates the volumes of a new cluster, once. run starts the nodes.
phase: run
nodeCount: 3
# For phase=restore: the backup's id, and replacement or rehearsal.
restore: {backup: "", role: ""}

image:
  repository: freshpipe
  # The default is the chart's version.
  tag: ""
  pullPolicy: IfNotPresent
imagePullSecrets: []

# Each acknowledgment waits for fsync, so choose SSDs. Neither value can change later.
storage:
  size: 100Gi
  className: ""

# The row cache takes half of the memory limit, and the heap up to 30%. The JVM sizes its thread
# pools by requests.cpu. Set no CPU limit, since throttling stalls the event loops.
resources:
  requests: {cpu: "2", memory: 8Gi}
  limits: {memory: 8Gi}
javaOptions: ""

# Further keys of node.yaml, such as object_store. See docs/configuration.md.
config: {}
# HTTPS. Kafka, Java clients and peers use the next three ports.
basePort: 7001

# The label of a Kubernetes Node that has its zone. Reading it needs a ClusterRole; "" omits both.
zoneLabel: topology.kubernetes.io/zone
# false lets several pods share a Kubernetes Node.
onePodPerNode: true
# How long a restarted pod must be ready before the next one stops.
minReadySeconds: 15

nodeSelector: {}
tolerations: []
priorityClassName: ""
podAnnotations: {}
# Such as the role of a cloud account that can use the object store.
serviceAccountAnnotations: {}
extraEnv: []
extraVolumes: []
extraVolumeMounts: []
