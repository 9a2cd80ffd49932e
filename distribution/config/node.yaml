# One node of a production cluster, for a machine with 64 GiB. `freshpipe init` generates such files
# together with their certificates and tokens. docs/configuration.md describes every key.

# Different on each node.
node_id: 1
advertised_host: pipe-1.example.com
zone: a

# The same on every founding node.
cluster_id: kestrel-production
partitions: 60   # never changes, so choose it for the cluster's future size
founding_nodes:
  - {id: 1, host: pipe-1.example.com, zone: a}
  - {id: 2, host: pipe-2.example.com, zone: b}
  - {id: 3, host: pipe-3.example.com, zone: c}

listen_host: 0.0.0.0
base_port: 7001   # HTTPS; Kafka, Java clients and peers use the next three ports
security:         # relative to this file
  ca_file: ca.pem
  certificate_file: node.pem
  key_file: node.key
  tokens_file: tokens.yaml

data_dir: /var/lib/freshpipe/node-1   # a local SSD: every acknowledgment waits for fsync
memory_limit: 32GiB                   # feature rows; the Java heap takes up to 30% of the machine more
disk_reserve: 4GiB
replacement_delay_seconds: 600        # longer than a reboot, so that one moves no data
