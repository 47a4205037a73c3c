<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.stitchgraph</groupId>
    <artifactId>stitchgraph</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>stitchgraph-core</artifactId>
  <description>The versioned label index and the stitcher.</description>

  <dependencies>
    <dependency>
      <groupId>io.stitchgraph</groupId>
      <artifactId>stitchgraph-platform</artifactId>
    </dependency>
    <dependency>
      <groupId>com.dynatrace.hash4j</groupId>
      <artifactId>hash4j</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.stitchgraph</groupId>
      <artifactId>stitchgraph-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
