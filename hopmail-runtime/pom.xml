<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.hopmail</groupId>
    <artifactId>hopmail-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>hopmail-runtime</artifactId>
  <description>Sockets, TLS, files and threads around the core</description>

  <dependencies>
    <dependency>
      <groupId>tools.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-toml</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.hopmail</groupId>
      <artifactId>hopmail-core</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
