package io.freshpipe.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.cycle_detection.Cycle;
import com.tngtech.archunit.library.cycle_detection.CycleDetector;
import com.tngtech.archunit.library.cycle_detection.Edge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchitectureTest {
  private static final String ROOT_PACKAGE_PREFIX = "io.freshpipe.";
  // A string literal is no dependency: the local cluster names the main class of its processes.
  private static final Pattern CLASS_REFERENCE =
      Pattern.compile("(?<!\")io\\.freshpipe\\.([a-z0-9.]+)\\.[A-Z]");
  private static final Pattern CODE_TAG = Pattern.compile("\\{@code[\\s*]+(\\w+)}");
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.freshpipe");

  // The compiler inlines constants, so class files lack some dependencies that the source has.
  // The source lacks those of inferred types, such as in a chain of calls.
  private static final List<Dependency> DEPENDENCIES = readDependencies();

  private static final Map<String, Set<String>> ALLOWED_MODULES =
      Map.of(
          "protocol", Set.of("protocol"),
          "client", Set.of("client", "protocol"),
          "core", Set.of("core", "protocol"),
          "server", Set.of("server", "core", "client", "protocol"),
          "bench", Set.of("bench", "client", "protocol"),
          "cli", Set.of("cli", "bench", "server", "core", "client", "protocol"));

  /**
   * A class's or source file's use of another package. Packages are relative to {@code
   * io.freshpipe}.
   */
  private record Dependency(String origin, String target, String location) implements Edge<String> {
    @Override
    public String getOrigin() {
      return origin;
    }

    @Override
    public String getTarget() {
      return target;
    }
  }

  @Test
  void dependsInOneDirection() {
    assertThat(DEPENDENCIES)
        .isNotEmpty()
        .filteredOn(
            dependency ->
                !ALLOWED_MODULES
                    .get(getModule(dependency.origin()))
                    .contains(getModule(dependency.target())))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"protocol", "core", "server", "bench", "cli"})
  void hasNoPackageCycle(String module) {
    // One file for each pair of packages, since the detector lists a cycle for each edge.
    Map<List<String>, Dependency> edges = new HashMap<>();
    DEPENDENCIES.stream()
        .filter(
            each ->
                getModule(each.origin()).equals(module) && getModule(each.target()).equals(module))
        .forEach(each -> edges.putIfAbsent(List.of(each.origin(), each.target()), each));
    Set<String> packages =
        edges.keySet().stream().flatMap(List::stream).collect(Collectors.toSet());

    assertThat(packages).isNotEmpty();
    assertThat(CycleDetector.detectCycles(packages, edges.values())).map(Cycle::getEdges).isEmpty();
  }

  @Test
  void usesOnlyWhatCoresPackageInfosAllow() {
    assertThat(DEPENDENCIES)
        .filteredOn(each -> getModule(each.origin()).equals("core"))
        .filteredOn(each -> getModule(each.target()).equals("core"))
        .isNotEmpty()
        .filteredOn(each -> !isAllowedByPackageInfo(each))
        .isEmpty();
  }

  @Test
  void declaresAnOrderOfCoresLayers() {
    Set<String> packages =
        DEPENDENCIES.stream()
            .map(Dependency::origin)
            .filter(name -> getModule(name).equals("core"))
            .flatMap(name -> Stream.of(name, getLayer(name)))
            .collect(Collectors.toSet());
    List<Dependency> edges = new ArrayList<>();
    for (String origin : packages) {
      readAllowedSiblings(origin)
          .forEach(target -> edges.add(new Dependency(origin, target, "package-info.java")));
    }

    assertThat(edges).isNotEmpty().map(Dependency::target).isSubsetOf(packages);
    assertThat(CycleDetector.detectCycles(packages, edges)).map(Cycle::getEdges).isEmpty();
  }

  /**
   * The client's public types must stay in one package, which therefore has two layers: the values
   * that {@code routing} uses, and the facade that uses {@code routing}.
   */
  @Test
  void keepsTheClientsValuesIndependentOfItsRouting() {
    String routingPackage = "io.freshpipe.client.routing";
    Set<JavaClass> valueTypes = new HashSet<>();
    Deque<JavaClass> unvisitedTypes =
        new ArrayDeque<>(CLASSES.getPackage(routingPackage).getClasses());
    while (!unvisitedTypes.isEmpty()) {
      unvisitedTypes.remove().getDirectDependenciesFromSelf().stream()
          .map(each -> each.getTargetClass().getBaseComponentType())
          .filter(type -> type.getPackageName().equals("io.freshpipe.client"))
          .filter(valueTypes::add)
          .forEach(unvisitedTypes::add);
    }

    assertThat(valueTypes)
        .isNotEmpty()
        .flatMap(JavaClass::getDirectDependenciesFromSelf)
        .noneMatch(each -> each.getTargetClass().getPackageName().equals(routingPackage));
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
  void keepsOtherInterfacesIndependentOfHttp() {
    assertThat(DEPENDENCIES)
        .filteredOn(dependency -> dependency.origin().startsWith("server."))
        .filteredOn(dependency -> dependency.target().equals("server.http"))
        .isEmpty();
  }

  @Test
  void keepsOracleAndCheckerIndependentOfTheEngine() {
    assertThat(DEPENDENCIES)
        .filteredOn(dependency -> dependency.origin().matches("bench\\.(oracle|check)(\\..*)?"))
        .filteredOn(dependency -> !getModule(dependency.target()).equals("bench"))
        .isEmpty();
  }

  private static String getModule(String packageName) {
    return packageName.split("\\.", 2)[0];
  }

  /** Returns {@code core.log} for {@code core.log.write}. */
  private static String getLayer(String packageName) {
    return "core." + packageName.split("\\.", 3)[1];
  }

  private static boolean isAllowedByPackageInfo(Dependency dependency) {
    String originLayer = getLayer(dependency.origin());
    String targetLayer = getLayer(dependency.target());
    return originLayer.equals(targetLayer)
        ? readAllowedSiblings(dependency.origin()).contains(dependency.target())
        : readAllowedSiblings(originLayer).contains(targetLayer);
  }

  /** Returns the layers or packages that a package-info of core names after "May use". */
  private static List<String> readAllowedSiblings(String packageName) {
    Path file =
        Path.of(
            "../core/src/main/java/io/freshpipe",
            packageName.replace('.', '/'),
            "package-info.java");
    assertThat(file).content().contains("<p>May use");
    String parentPrefix = packageName.substring(0, packageName.lastIndexOf('.') + 1);
    return CODE_TAG
        .matcher(contentOf(file.toFile()).split("<p>May use", 2)[1])
        .results()
        .map(match -> parentPrefix + match.group(1))
        .toList();
  }

  private static String getRelativePackage(JavaClass type) {
    return type.getPackageName().substring(ROOT_PACKAGE_PREFIX.length());
  }

  private static List<Dependency> readDependencies() {
    List<Dependency> dependencies = new ArrayList<>();
    for (JavaClass type : CLASSES) {
      String origin = getRelativePackage(type);
      type.getDirectDependenciesFromSelf().stream()
          .map(each -> each.getTargetClass().getBaseComponentType())
          .filter(target -> target.getPackageName().startsWith(ROOT_PACKAGE_PREFIX))
          .map(ArchitectureTest::getRelativePackage)
          .filter(target -> !target.equals(origin))
          .distinct()
          .forEach(target -> dependencies.add(new Dependency(origin, target, type.getName())));
    }
    for (String module : List.of("protocol", "client", "core", "server", "bench", "cli")) {
      Path root = Path.of("..", module, "src/main/java/io/freshpipe");
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path file : paths.filter(path -> path.toString().endsWith(".java")).toList()) {
          String origin = root.relativize(file.getParent()).toString().replace('/', '.');
          CLASS_REFERENCE
              .matcher(Files.readString(file))
              .results()
              .map(match -> match.group(1))
              .filter(target -> !target.equals(origin))
              .distinct()
              .forEach(target -> dependencies.add(new Dependency(origin, target, file.toString())));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return dependencies;
  }
}
