import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.Properties;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Produces each input line, "TOPIC\tID\tVALUE", and prints "ID\tOK" or "ID\tEXCEPTION". The
 * arguments are the bootstrap servers, the client id and acks. With acks=all it is idempotent. A
 * fourth argument, linger.ms, keeps events in one record batch until an empty line flushes it.
 */
final class KafkaPipe {
  public static void main(String[] arguments) throws IOException {
    Properties settings = new Properties();
    settings.put("bootstrap.servers", arguments[0]);
    settings.put("client.id", arguments[1]);
    settings.put("acks", arguments[2]);
    settings.put("enable.idempotence", Boolean.toString(arguments[2].equals("all")));
    settings.put("linger.ms", arguments[3]);
    settings.put("request.timeout.ms", "6000");
    settings.put("security.protocol", "SASL_SSL");
    settings.put("ssl.truststore.type", "PEM");
    settings.put("ssl.truststore.location", System.getenv("FRESHPIPE_CA_FILE"));
    settings.put("sasl.mechanism", "PLAIN");
    settings.put(
        "sasl.jaas.config",
        "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"audit\" password=\"%s\";"
            .formatted(System.getenv("FRESHPIPE_TOKEN")));
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        if (line.isEmpty()) {
          producer.flush();
          continue;
        }
        String[] fields = line.split("\t");
        producer.send(
            new ProducerRecord<>(fields[0], fields[2]),
            (_, error) ->
                System.out.println(
                    fields[1] + "\t" + (error == null ? "OK" : error.getClass().getSimpleName())));
      }
    }
  }
}
