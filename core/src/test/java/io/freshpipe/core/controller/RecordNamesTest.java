package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.RecordCodec;
import io.freshpipe.core.metadata.report.ClusterStatus;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** The names in {@link RecordCodec}'s documents are their format, so a released one must stay. */
class RecordNamesTest {
  private static final Path RELEASED_NAMES = Path.of("src/test/resources/record-names.txt");
  private static final Path CURRENT_NAMES = Path.of("target/record-names.txt");

  private final Set<String> names = new TreeSet<>();
  private final Set<Class<?>> visitedTypes = new HashSet<>();

  @Test
  void releasedNamesKeepTheirTypes() throws IOException {
    collectNames(ControlMessage.Envelope.class);
    collectNames(ClusterStatus.Topology.class);
    // A release copies this file to RELEASED_NAMES.
    Files.write(CURRENT_NAMES, names);

    assertThat(Files.readAllLines(RELEASED_NAMES))
        .isNotEmpty()
        .filteredOn(name -> !names.contains(name))
        .as("names that are renamed, retyped or removed")
        .isEmpty();
  }

  private void collectNames(Type type) {
    if (type instanceof ParameterizedType parameterized) {
      Arrays.stream(parameterized.getActualTypeArguments()).forEach(this::collectNames);
    } else if (type instanceof Class<?> rawType && visitedTypes.add(rawType)) {
      if (rawType.isEnum()) {
        Arrays.stream(rawType.getEnumConstants())
            .forEach(
                constant -> names.add(rawType.getSimpleName() + "." + ((Enum<?>) constant).name()));
      } else if (rawType.isSealed()) {
        Arrays.stream(rawType.getPermittedSubclasses()).forEach(this::collectNames);
      } else if (rawType.isRecord()) {
        names.add(removePackages(rawType.getName()));
        for (RecordComponent component : rawType.getRecordComponents()) {
          names.add(
              removePackages(rawType.getName())
                  + "."
                  + component.getName()
                  + ": "
                  + removePackages(component.getGenericType().getTypeName()));
          collectNames(component.getGenericType());
        }
      }
    }
  }

  private static String removePackages(String typeName) {
    return typeName.replaceAll("[a-z]+\\.", "");
  }
}
