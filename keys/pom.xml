<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.stitchgraph</groupId>
    <artifactId>stitchgraph</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>stitchgraph-keys</artifactId>
  <description>The rules for node keys and edge types.</description>

  <properties>
    <!-- The Kafka Connect sink runs this code on its worker's JVM. -->
    <maven.compiler.release>17</maven.compiler.release>
  </properties>
</project>
