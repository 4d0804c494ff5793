<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.hopmail</groupId>
    <artifactId>hopmail-parent</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>hopmail-testkit</artifactId>
  <description>A JUnit kit that runs agents on the real core, in process</description>

  <dependencies>
    <dependency>
      <groupId>dev.hopmail</groupId>
      <artifactId>hopmail-sim</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
