<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.stitchgraph</groupId>
    <artifactId>stitchgraph</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>stitchgraph-cli</artifactId>
  <description>The command line.</description>

  <properties>
    <!-- A local cluster sizes its heaps and warm-up for all processors that it sees, and several run at once here. -->
    <test.jvmOptions>--enable-native-access=ALL-UNNAMED -Xmx4g -XX:ActiveProcessorCount=2</test.jvmOptions>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.stitchgraph</groupId>
      <artifactId>stitchgraph-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.stitchgraph</groupId>
      <artifactId>stitchgraph-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.stitchgraph</groupId>
      <artifactId>stitchgraph-importer</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>runtime</scope>
    </dependency>
  </dependencies>

  <!-- target/lib receives stitchgraph.jar and every jar that its manifest names. -->
  <build>
    <finalName>stitchgraph</finalName>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <outputDirectory>${project.build.directory}/lib</outputDirectory>
          <archive>
            <manifest>
              <mainClass>io.stitchgraph.cli.Main</mainClass>
              <addClasspath>true</addClasspath>
            </manifest>
            <manifestEntries>
              <Enable-Native-Access>ALL-UNNAMED</Enable-Native-Access>
            </manifestEntries>
          </archive>
        </configuration>
        <executions>
          <!-- stitchgraph-server.jar: the class path of a server's process. -->
          <execution>
            <id>server-jar</id>
            <goals>
              <goal>jar</goal>
            </goals>
            <configuration>
              <classifier>server</classifier>
              <includes>
                <include>io/stitchgraph/cli/*.class</include>
                <include>io/stitchgraph/cli/cluster/ServerCommand.class</include>
                <include>io/stitchgraph/cli/cluster/MigrationOptions.class</include>
                <include>simplelogger.properties</include>
              </includes>
              <archive>
                <manifest>
                  <mainClass>io.stitchgraph.cli.ServerMain</mainClass>
                  <addClasspath>false</addClasspath>
                </manifest>
                <manifestEntries>
                  <Class-Path>stitchgraph-server-${project.version}.jar picocli-${picocli.version}.jar slf4j-simple-${slf4j.version}.jar</Class-Path>
                </manifestEntries>
              </archive>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.11.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <!-- Tests named *IT start server processes, and run in "mvn verify". -->
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <version>3.6.1</version>
        <configuration>
          <argLine>${test.jvmOptions}</argLine>
          <runOrder>alphabetical</runOrder>
          <systemPropertyVariables>
            <stitchgraph.version>${project.version}</stitchgraph.version>
          </systemPropertyVariables>
        </configuration>
        <executions>
          <execution>
            <goals>
              <goal>integration-test</goal>
              <goal>verify</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
