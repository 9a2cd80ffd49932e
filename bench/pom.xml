<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.freshpipe</groupId>
    <artifactId>freshpipe-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>freshpipe-bench</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.freshpipe</groupId>
      <artifactId>freshpipe-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-yaml</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka-clients</artifactId>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>workloads</directory>
        <targetPath>io/freshpipe/bench/workload</targetPath>
      </resource>
    </resources>
  </build>
</project>
