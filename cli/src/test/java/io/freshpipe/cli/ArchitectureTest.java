package io.freshpipe.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.freshpipe");

  @Test
  void dependsInOneDirection() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("protocol")
        .definedBy("io.freshpipe.protocol..")
        .layer("client")
        .definedBy("io.freshpipe.client..")
        .layer("core")
        .definedBy("io.freshpipe.core..")
        .layer("server")
        .definedBy("io.freshpipe.server..")
        .layer("bench")
        .definedBy("io.freshpipe.bench..")
        .whereLayer("protocol")
        .mayNotAccessAnyLayer()
        .whereLayer("client")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("core")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("server")
        .mayOnlyAccessLayers("core", "client", "protocol")
        .whereLayer("bench")
        .mayOnlyAccessLayers("client", "protocol")
        .check(CLASSES);
  }

  @Test
  void hasNoCycleAmongCorePackages() {
    slices().matching("io.freshpipe.core.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void keepsSimulatedCodeFreeOfIoClocksAndThreads() {
    noClasses()
        .that()
        .resideInAnyPackage("io.freshpipe.core..", "io.freshpipe.client.routing..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty..", "java.net..", "java.nio.channels..", "java.nio.file..")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class)
        .check(CLASSES);
  }

  @Test
  void keepsOracleAndCheckerIndependentOfTheEngine() {
    noClasses()
        .that()
        .resideInAnyPackage("io.freshpipe.bench.oracle..", "io.freshpipe.bench.check..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "io.freshpipe.core..", "io.freshpipe.protocol..", "io.freshpipe.client..")
        .check(CLASSES);
  }
}
