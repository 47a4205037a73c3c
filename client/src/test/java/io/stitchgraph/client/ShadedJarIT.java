package io.stitchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;

/** Checks that the published jar neither needs nor replaces a library of the application. */
class ShadedJarIT extends StreamFixture {
    private static final Path JAR = Path.of(System.getProperty("stitchgraph.shadedJar"));

    @Test
    void hasNoClassOutsideItsPackage() throws Exception {
        try (JarFile jar = new JarFile(JAR.toFile())) {
            assertThat(jar.stream().map(JarEntry::getName).filter(name -> name.endsWith(".class")))
                    .isNotEmpty()
                    .allMatch(name -> name.startsWith("io/stitchgraph/client/"));
        }
    }

    @Test
    void streamsWithoutAnyOtherJar() throws Exception {
        String[] urls = {startCluster(1).get(0).getUrl().toString()};
        ClassLoader loader =
                register(new URLClassLoader(new URL[] {JAR.toUri().toURL()}, ClassLoader.getPlatformClassLoader()));
        Class<?> type = loader.loadClass(StitchgraphClient.class.getName());
        Object client = register(
                (AutoCloseable) type.getMethod("create", String[].class).invoke(null, (Object) urls));

        type.getMethod("warmUp").invoke(client);

        assertThat(type.getMethod("isRouted").invoke(client)).isEqualTo(true);
        assertThat(type.getMethod("readVersion").invoke(client)).isEqualTo(1L);
    }
}
