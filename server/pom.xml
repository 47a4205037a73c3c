<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.stitchgraph</groupId>
    <artifactId>stitchgraph</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>stitchgraph-server</artifactId>
  <description>The server process: configuration, sockets, TLS and files.</description>

  <dependencies>
    <dependency>
      <groupId>io.stitchgraph</groupId>
      <artifactId>stitchgraph-http</artifactId>
    </dependency>
  </dependencies>
</project>
