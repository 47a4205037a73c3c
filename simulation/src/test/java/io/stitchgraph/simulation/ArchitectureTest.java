package io.stitchgraph.simulation;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.io.File;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulation covers the protocol only if the protocol reaches its environment through the platform module alone. */
class ArchitectureTest {
    private static final String FORBIDDEN_TYPES = String.join(
            "|",
            "(java\\.net|javax\\.net|java\\.nio\\.channels|java\\.nio\\.file|io\\.netty)\\..*",
            "java\\.io\\.(File.*|RandomAccessFile)",
            "java\\.lang\\.(Thread.*|Process.*)",
            "java\\.util\\.(Timer|Date|Calendar|WeakHashMap)",
            "java\\.util\\.concurrent\\.(.*ExecutorService|Executors|.*ThreadPoolExecutor|ForkJoin.*)",
            "java\\.util\\.concurrent\\.(ThreadLocalRandom|CountDownLatch|Semaphore|locks\\.LockSupport)",
            "java\\.security\\.SecureRandom");
    private static final Pattern FORBIDDEN_CALLS = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode)\\(.*",
            "java\\.time\\.\\w+\\.(now|system|systemUTC|systemDefaultZone|tick\\w*)\\(.*",
            "java\\.util\\.IdentityHashMap\\.(keySet|values|entrySet|forEach)\\(.*",
            "java\\.lang\\.(Strict)?Math\\.random\\(\\)",
            "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
            "java\\.util\\.UUID\\.randomUUID\\(\\)",
            "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
            "java\\.util\\.concurrent\\.CompletableFuture\\.\\w+Async\\(.*",
            ".*\\.parallel\\w*\\(.*"));
    private static final ArchRule RULE = noClasses()
            .should()
            .dependOnClassesThat()
            .haveNameMatching(FORBIDDEN_TYPES)
            .orShould()
            .accessTargetWhere(DescribedPredicate.<JavaAccess<?>>describe(
                    "it reads a clock, draws unseeded randomness or starts a thread",
                    access -> FORBIDDEN_CALLS
                            .matcher(access.getTarget().getFullName())
                            .matches()));

    @ParameterizedTest
    @ValueSource(strings = {"core", "storage", "replication", "protocol"})
    void usesNoNetworkFileThreadOrClockApi(String module) {
        RULE.check(importModule(module));
    }

    @ParameterizedTest
    @ValueSource(strings = {"core", "storage", "replication", "protocol"})
    void hasNoPackageCycle(String module) {
        slices().matching("io.stitchgraph.(**)").should().beFreeOfCycles().check(importModule(module));
    }

    @ParameterizedTest
    @ValueSource(strings = {"core", "storage", "replication", "protocol"})
    void usesMicroRaftInOnePackage(String module) {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.stitchgraph.replication.raft")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.microraft..")
                .check(importModule(module));
    }

    private static JavaClasses importModule(String module) {
        return new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages("io.stitchgraph." + module);
    }

    @Test
    void reportsEachKindOfForbiddenUse() {
        String report = RULE.evaluate(new ClassFileImporter().importClasses(ForbiddenUses.class))
                .getFailureReport()
                .getDetails()
                .toString();
        assertThat(report).contains("InetSocketAddress", "java.io.File", "Thread", "nanoTime", "Instant.now", "Random");
    }

    static final class ForbiddenUses {
        Object[] createValues() {
            return new Object[] {
                new InetSocketAddress(0),
                new File("name"),
                Thread.currentThread(),
                System.nanoTime(),
                Instant.now(),
                new Random()
            };
        }
    }
}
