package io.freshpipe.cli.pipelinetest;

import org.snakeyaml.engine.v2.nodes.Tag;
import org.snakeyaml.engine.v2.resolver.JsonScalarResolver;
import org.snakeyaml.engine.v2.resolver.ScalarResolver;
import org.snakeyaml.engine.v2.schema.CoreSchema;

/** YAML's nulls and booleans, but only JSON's numbers, so that a key such as 007 stays text. */
final class CaseSchema extends CoreSchema {
  @Override
  public ScalarResolver getScalarResolver() {
    ScalarResolver coreResolver = super.getScalarResolver();
    ScalarResolver jsonResolver = new JsonScalarResolver();
    return (value, isImplicit) -> {
      Tag tag = coreResolver.resolve(value, isImplicit);
      return tag.equals(Tag.INT) || tag.equals(Tag.FLOAT)
          ? jsonResolver.resolve(value, isImplicit)
          : tag;
    };
  }
}
