<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.stitchgraph</groupId>
    <artifactId>stitchgraph</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>stitchgraph-storage</artifactId>
  <description>The edge store and the delta history.</description>

  <dependencies>
    <dependency>
      <groupId>io.stitchgraph</groupId>
      <artifactId>stitchgraph-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.stitchgraph</groupId>
      <artifactId>stitchgraph-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
