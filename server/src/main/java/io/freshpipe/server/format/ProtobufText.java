package io.freshpipe.server.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.Edition;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FeatureSet;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.TextFormat;
import com.squareup.wire.Syntax;
import com.squareup.wire.schema.Field;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.internal.parser.EnumElement;
import com.squareup.wire.schema.internal.parser.ExtendElement;
import com.squareup.wire.schema.internal.parser.ExtensionsElement;
import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.GroupElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.OneOfElement;
import com.squareup.wire.schema.internal.parser.OptionElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import com.squareup.wire.schema.internal.parser.TypeElement;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import kotlin.ranges.IntRange;
import org.jspecify.annotations.Nullable;

/** Converts the text of one Protobuf file to its descriptor. */
final class ProtobufText {
  /** Ends the name of the entry type that a {@code map} field declares implicitly. */
  static final String MAP_ENTRY_SUFFIX = "_MapEntry";

  private static final String STRING = "\"(?:[^\"\\\\]|\\\\.)*+\"|'(?:[^'\\\\]|\\\\.)*+'";
  private static final Pattern STRING_LITERAL = Pattern.compile(STRING);

  /** Comments and strings, which stay, and the constructs that Wire's parser lacks or misreads. */
  private static final Pattern CONSTRUCT =
      Pattern.compile(
          String.join(
              "|",
              "//[^\\n]*+",
              "/\\*(?s:.*?)\\*/",
              STRING,
              "\\bedition\\s*=\\s*[\"'](?<edition>\\d{4})[\"']",
              "\\bdefault\\s*=(?<literals>(?:\\s*+(?:" + STRING + "))++)",
              "\\b(?<exponent>default\\s*=\\s*-?[\\d.]++[eE])\\+",
              "\\b(?<group>group)\\s+\\w+\\s*=\\s*\\w+\\s*\\{",
              "\\b(?<languageFeature>features)\\.\\(",
              "\\b(?<ignored>reserved\\s+[A-Za-z_][\\w\\s,]*+;"
                  + "|(?:export|local)(?=\\s+(?:message|enum)\\s+\\w+\\s*\\{)"
                  + "|(?<=import )option\\b)"));

  private static final Pattern MAP_TYPE = Pattern.compile("map<(.+), (.+)>");
  private static final Pattern SCALAR_TYPE =
      Pattern.compile("double|float|bool|string|bytes|([su]?int|s?fixed)(32|64)");

  private @Nullable String edition;
  private int unconvertedGroupCount;

  private ProtobufText() {}

  static FileDescriptorProto.Builder parseFile(String name, String text) {
    return new ProtobufText().convertFile(name, text);
  }

  private FileDescriptorProto.Builder convertFile(String name, String text) {
    String supportedText =
        CONSTRUCT
            .matcher(text.startsWith("\uFEFF") ? text.substring(1) : text)
            .replaceAll(match -> Matcher.quoteReplacement(rewriteConstruct(match)));
    ProtoFileElement element = ProtoParser.Companion.parse(Location.get(name), supportedText);
    FileDescriptorProto.Builder file =
        FileDescriptorProto.newBuilder()
            .setName(name)
            .setPackage(Objects.requireNonNullElse(element.getPackageName(), ""))
            .setSyntax(element.getSyntax() == Syntax.PROTO_3 ? "proto3" : "proto2")
            .addAllDependency(element.getImports())
            .addAllDependency(element.getPublicImports())
            .addAllDependency(element.getWeakImports())
            .addAllExtension(convertExtensions(element.getExtendDeclarations()));
    if (edition != null) {
      file.setSyntax("editions").setEdition(Edition.valueOf("EDITION_" + edition));
      addFeatures(element.getOptions(), () -> file.getOptionsBuilder().getFeaturesBuilder());
    }
    for (TypeElement type : element.getTypes()) {
      if (type instanceof MessageElement message) {
        file.addMessageType(new MessageConverter(message.getName()).convertMessage(message));
      } else {
        file.addEnumType(convertEnum((EnumElement) type));
      }
    }
    if (unconvertedGroupCount > 0) {
      // The parser omits such a group with no error.
      throw new IllegalArgumentException("a group in an 'extend' block is not supported");
    }
    return file;
  }

  private String rewriteConstruct(MatchResult match) {
    if (match.group("edition") != null) {
      edition = match.group("edition");
      // The grammar of editions is otherwise that of proto3.
      return "syntax = \"proto3\"";
    } else if (match.group("literals") != null) {
      return "default = \"" + TextFormat.escapeBytes(parseLiterals(match.group("literals"))) + "\"";
    } else if (match.group("exponent") != null) {
      return match.group("exponent");
    } else if (match.group("languageFeature") != null) {
      return "(features).(";
    } else if (match.group("group") != null) {
      unconvertedGroupCount++;
    }
    return match.group("ignored") == null ? match.group() : "";
  }

  /** Returns the bytes of adjacent string literals. */
  private static ByteString parseLiterals(String literals) {
    ByteString bytes = ByteString.EMPTY;
    for (Matcher literal = STRING_LITERAL.matcher(literals); literal.find(); ) {
      try {
        bytes =
            bytes.concat(
                TextFormat.unescapeBytes(
                    literals.substring(literal.start() + 1, literal.end() - 1)));
      } catch (TextFormat.InvalidEscapeSequenceException e) {
        throw new IllegalArgumentException(e.getMessage(), e);
      }
    }
    return bytes;
  }

  /** Builds one message or group. */
  private final class MessageConverter {
    private final DescriptorProto.Builder message = DescriptorProto.newBuilder();
    // Message indexes follow the order of declaration.
    private final Map<Location, DescriptorProto> nestedTypes =
        new TreeMap<>(
            Comparator.comparingInt(Location::getLine).thenComparingInt(Location::getColumn));

    MessageConverter(String name) {
      message.setName(name);
    }

    DescriptorProto convertMessage(MessageElement element) {
      for (TypeElement type : element.getNestedTypes()) {
        if (type instanceof MessageElement nested) {
          nestedTypes.put(
              nested.getLocation(), new MessageConverter(nested.getName()).convertMessage(nested));
        } else {
          message.addEnumType(convertEnum((EnumElement) type));
        }
      }
      for (OptionElement option : element.getOptions()) {
        // Confluent's registry prints a descriptor's map as a repeated message with this option.
        if (option.getName().equals("map_entry") && option.getValue().equals("true")) {
          message.getOptionsBuilder().setMapEntry(true);
        }
      }
      element.getGroups().forEach(this::addGroup);
      for (OneOfElement oneof : element.getOneOfs()) {
        int oneofIndex = addOneof(oneof.getName());
        oneof.getFields().forEach(field -> addField(field).setOneofIndex(oneofIndex));
        oneof.getGroups().forEach(group -> addGroup(group).setOneofIndex(oneofIndex));
      }
      element.getExtensions().forEach(this::addExtensionRanges);
      message.addAllExtension(convertExtensions(element.getExtendDeclarations()));
      return buildMessage(element.getFields());
    }

    private DescriptorProto buildMessage(List<FieldElement> fields) {
      for (FieldElement element : fields) {
        FieldDescriptorProto.Builder field = addField(element);
        if (element.getLabel() == Field.Label.OPTIONAL) {
          // A oneof gives a proto3 field its presence.
          field.setOneofIndex(addOneof("_" + element.getName()));
        }
      }
      return message.addAllNestedType(nestedTypes.values()).build();
    }

    private int addOneof(String name) {
      message.addOneofDeclBuilder().setName(name);
      return message.getOneofDeclCount() - 1;
    }

    private FieldDescriptorProto.Builder addField(FieldElement element) {
      FieldDescriptorProto.Builder field =
          message.addFieldBuilder().mergeFrom(convertField(element).build());
      Matcher mapType = MAP_TYPE.matcher(element.getType());
      if (mapType.matches()) {
        DescriptorProto.Builder entry =
            DescriptorProto.newBuilder()
                .setName(element.getName() + MAP_ENTRY_SUFFIX)
                .addField(createField("key", 1, mapType.group(1), null))
                .addField(createField("value", 2, mapType.group(2), null));
        entry.getOptionsBuilder().setMapEntry(true);
        nestedTypes.put(element.getLocation(), entry.build());
        field.setTypeName(entry.getName()).setLabel(FieldDescriptorProto.Label.LABEL_REPEATED);
      }
      return field;
    }

    private FieldDescriptorProto.Builder addGroup(GroupElement group) {
      unconvertedGroupCount--;
      nestedTypes.put(
          group.getLocation(),
          new MessageConverter(group.getName()).buildMessage(group.getFields()));
      String name = group.getName().toLowerCase(Locale.ROOT);
      return message
          .addFieldBuilder()
          .mergeFrom(createField(name, group.getTag(), group.getName(), group.getLabel()).build())
          .setType(FieldDescriptorProto.Type.TYPE_GROUP);
    }

    private void addExtensionRanges(ExtensionsElement element) {
      for (Object value : element.getValues()) {
        IntRange range =
            value instanceof Integer number ? new IntRange(number, number) : (IntRange) value;
        message.addExtensionRangeBuilder().setStart(range.getFirst()).setEnd(range.getLast() + 1);
      }
    }
  }

  private static EnumDescriptorProto convertEnum(EnumElement element) {
    EnumDescriptorProto.Builder result =
        EnumDescriptorProto.newBuilder().setName(element.getName());
    addFeatures(element.getOptions(), () -> result.getOptionsBuilder().getFeaturesBuilder());
    element
        .getConstants()
        .forEach(
            constant ->
                result.addValueBuilder().setName(constant.getName()).setNumber(constant.getTag()));
    return result.build();
  }

  private static List<FieldDescriptorProto> convertExtensions(List<ExtendElement> blocks) {
    List<FieldDescriptorProto> extensions = new ArrayList<>();
    for (ExtendElement block : blocks) {
      block
          .getFields()
          .forEach(
              field -> extensions.add(convertField(field).setExtendee(block.getName()).build()));
    }
    return extensions;
  }

  private static FieldDescriptorProto.Builder convertField(FieldElement element) {
    FieldDescriptorProto.Builder field =
        createField(element.getName(), element.getTag(), element.getType(), element.getLabel());
    addFeatures(element.getOptions(), () -> field.getOptionsBuilder().getFeaturesBuilder());
    String defaultValue = element.getDefaultValue();
    if (defaultValue == null) {
      return field;
    }
    // The parser returns one character for each byte of a literal.
    ByteString bytes = ByteString.copyFrom(defaultValue, StandardCharsets.ISO_8859_1);
    return element.getType().equals("bytes")
        ? field.setDefaultValue(TextFormat.escapeBytes(bytes))
        : field.setDefaultValueBytes(bytes);
  }

  private static FieldDescriptorProto.Builder createField(
      String name, int number, String type, Field.@Nullable Label label) {
    FieldDescriptorProto.Builder field =
        FieldDescriptorProto.newBuilder().setName(name).setNumber(number);
    if (label == Field.Label.REPEATED) {
      field.setLabel(FieldDescriptorProto.Label.LABEL_REPEATED);
    }
    return SCALAR_TYPE.matcher(type).matches()
        ? field.setType(FieldDescriptorProto.Type.valueOf("TYPE_" + type.toUpperCase(Locale.ROOT)))
        : field.setTypeName(type);
  }

  private static void addFeatures(
      List<OptionElement> options, Supplier<FeatureSet.Builder> features) {
    for (OptionElement option : options) {
      for (FieldDescriptor feature : FeatureSet.getDescriptor().getFields()) {
        Object value = null;
        if (option.getName().equals("features." + feature.getName())) {
          value = option.getValue();
        } else if (option.getName().equals("features")
            && option.getValue() instanceof Map<?, ?> members
            && members.get(feature.getName()) instanceof OptionElement.OptionPrimitive member) {
          value = member.getValue();
        }
        if (value != null) {
          features.get().setField(feature, feature.getEnumType().findValueByName(value.toString()));
        }
      }
    }
  }
}
