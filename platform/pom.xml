<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.stitchgraph</groupId>
    <artifactId>stitchgraph</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>stitchgraph-platform</artifactId>
  <description>The event loop, disk, network and memory interfaces that the server and the simulator implement.</description>

  <dependencies>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>src/main/resources</directory>
        <filtering>true</filtering>
      </resource>
    </resources>
  </build>
</project>
