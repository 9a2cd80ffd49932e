# Credentials reached invalid records, the status and the log

**Found by** an independent tester (a model). **Fixed.**

A registry token that ended in a line break became each record's reason. A `sasl.jaas.config` with a stray quotation mark put a part of the password into the status, and PEM text in `ssl.keystore.location` a private key.

**Cause.** The messages of the HTTP client, of Kafka's client and of the YAML parser were published unchanged.

**Fix.** A token loses its surrounding white space, and an invalid one stops the node with no quotation. A registry's failure shows only the exception's class, except for TLS. Those two settings are checked first, and get fixed messages. A local cluster's `node.yaml` and `cluster.json` are private to their owner. A reader's problems pass through `redactSecrets`, and YAML errors omit the quoted line.

**Cost.** Some messages are less specific.

**Test.** `KafkaClusterConfigTest` and `ValueDecoderTest.quotesNoTokenThatTheHttpClientRefuses`.
