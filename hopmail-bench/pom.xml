<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.hopmail</groupId>
    <artifactId>hopmail-parent</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>hopmail-bench</artifactId>
  <description>Runs workload files and checks every message</description>

  <dependencies>
    <dependency>
      <groupId>dev.hopmail</groupId>
      <artifactId>hopmail-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.hopmail</groupId>
      <artifactId>hopmail-runtime</artifactId>
      <version>${project.version}</version>
      <classifier>faults</classifier>
    </dependency>
  </dependencies>
</project>
