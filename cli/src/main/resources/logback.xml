<configuration>
  <!-- The messages of a warm-up's scratch cluster would be taken for the real cluster's. -->
  <turboFilter class="ch.qos.logback.classic.turbo.MDCFilter">
    <MDCKey>scratch</MDCKey>
    <Value>true</Value>
    <OnMatch>DENY</OnMatch>
  </turboFilter>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX, UTC} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="io.netty" level="WARN"/>
  <!-- It warns on a machine with only a loopback interface. The address only seeds channel ids. -->
  <logger name="io.netty.util.internal.MacAddressUtil" level="ERROR"/>
  <logger name="org.apache.kafka" level="WARN"/>
  <!-- It logs every failed attempt. A topic's reader logs the cause once. -->
  <logger name="org.apache.kafka.clients.NetworkClient" level="OFF"/>
  <root level="${freshpipe.log.level:-WARN}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
