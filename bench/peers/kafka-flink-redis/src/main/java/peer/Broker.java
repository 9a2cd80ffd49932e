package peer;

import java.lang.management.ManagementFactory;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Runs an unmodified Kafka broker and publishes its log flush count, so that no JMX port is needed.
 */
public final class Broker {
  public static void main(String[] arguments) throws Exception {
    ObjectName flushTimer =
        new ObjectName("kafka.log:type=LogFlushStats,name=LogFlushRateAndTimeMs");
    CounterFile.startPublisher(
        System.getProperty("counter_file"),
        () -> {
          try {
            return (Long)
                ManagementFactory.getPlatformMBeanServer().getAttribute(flushTimer, "Count");
          } catch (JMException notRegisteredYet) {
            return 0;
          }
        });
    kafka.Kafka.main(arguments);
  }
}
