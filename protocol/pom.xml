<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.stitchgraph</groupId>
    <artifactId>stitchgraph</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>stitchgraph-protocol</artifactId>
  <description>The gateway, the shard and root replicas, and the messages between them.</description>

  <dependencies>
    <dependency>
      <groupId>io.stitchgraph</groupId>
      <artifactId>stitchgraph-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.stitchgraph</groupId>
      <artifactId>stitchgraph-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>io.stitchgraph</groupId>
      <artifactId>stitchgraph-replication</artifactId>
    </dependency>
    <dependency>
      <groupId>io.stitchgraph</groupId>
      <artifactId>stitchgraph-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
