package io.freshpipe.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** A property that the HTTP API gains must not be missing from the gRPC port. */
class GrpcSchemaTest {
  private static final JsonNode SCHEMAS =
      YAMLMapper.shared()
          .readTree(ApiResponse.loadResource("openapi.yaml", ApiResponse.TEXT_TYPE).body())
          .at("/components/schemas");

  /** A sidecar takes no declared source's events. */
  private static final List<String> SOURCE_PROPERTIES =
      List.of("pending_partitions", "partition_count", "key_count", "late");

  @ParameterizedTest
  @CsvSource({
    "ReadContextRequest, /ContextRequest",
    "KeyRead, /ContextRequest/properties/reads/items",
    "EventWrite, /ContextRequest/properties/write",
    "ReadContextResponse, /ContextAnswer",
    "ReadResult, /ReadResult",
    "WriteEventsResponse, /WriteAnswer",
    "WriteResult, /WriteResult",
    "LookupResult, /WriteResult/properties/lookups/additionalProperties"
  })
  void messageHasThePropertiesAndConstantsOfItsSchema(String messageName, String schemaPointer) {
    JsonNode properties = SCHEMAS.at(schemaPointer).path("properties");
    Set<String> expectedNames = new HashSet<>(properties.propertyNames());
    expectedNames.removeAll(SOURCE_PROPERTIES);
    List<FieldDescriptor> fields =
        GrpcListener.SCHEMA.findMessageTypeByName(messageName).getFields();

    assertThat(fields)
        .map(FieldDescriptor::getName)
        .filteredOn(name -> !name.equals("group"))
        .containsExactlyInAnyOrderElementsOf(expectedNames);
    for (FieldDescriptor field : fields) {
      if (field.getType() == FieldDescriptor.Type.ENUM) {
        JsonNode property = properties.path(field.getName());
        JsonNode schema =
            property.has("$ref") ? SCHEMAS.path(field.getEnumType().getName()) : property;
        assertThat(field.getEnumType().getValues())
            .map(EnumValueDescriptor::getName)
            .containsAll(
                schema
                    .required("enum")
                    .valueStream()
                    .map(constant -> constant.asString().toUpperCase(Locale.ROOT))
                    .toList());
      }
    }
  }
}
