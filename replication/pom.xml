<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.stitchgraph</groupId>
    <artifactId>stitchgraph</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>stitchgraph-replication</artifactId>
  <description>Raft groups on one shared log, with checkpoints and disk verification.</description>

  <dependencies>
    <dependency>
      <groupId>io.stitchgraph</groupId>
      <artifactId>stitchgraph-platform</artifactId>
    </dependency>
    <dependency>
      <groupId>io.microraft</groupId>
      <artifactId>microraft</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.stitchgraph</groupId>
      <artifactId>stitchgraph-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
