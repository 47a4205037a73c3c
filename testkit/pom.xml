<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.stitchgraph</groupId>
    <artifactId>stitchgraph</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>stitchgraph-testkit</artifactId>
  <description>Seeded, simulated implementations of the platform interfaces.</description>

  <dependencies>
    <dependency>
      <groupId>io.stitchgraph</groupId>
      <artifactId>stitchgraph-platform</artifactId>
    </dependency>
  </dependencies>
</project>
