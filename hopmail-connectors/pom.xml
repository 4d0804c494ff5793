<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.hopmail</groupId>
    <artifactId>hopmail-parent</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>hopmail-connectors</artifactId>
  <description>Webhook, Modbus TCP and IEC 60870-5-104 connectors</description>

  <dependencies>
    <dependency>
      <groupId>dev.hopmail</groupId>
      <artifactId>hopmail-api</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.digitalpetri.modbus</groupId>
      <artifactId>modbus</artifactId>
      <version>2.1.4</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <!-- An outstation that was written elsewhere. It has bugs, and is for tests only. -->
    <dependency>
      <groupId>org.eclipse.neoscada.protocols</groupId>
      <artifactId>org.eclipse.neoscada.protocol.iec60870.server</artifactId>
      <version>0.4.0</version>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>io.netty</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <systemPropertyVariables>
            <jdk.net.hosts.file>${project.basedir}/src/test/resources/hosts</jdk.net.hosts.file>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
