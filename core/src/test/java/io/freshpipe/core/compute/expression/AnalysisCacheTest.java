package io.freshpipe.core.compute.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.catalog.FieldType;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnalysisCacheTest {
  private static final Scope EMPTY_SCOPE = new Scope(List.of(), "event_time");

  @Test
  void expressionIsParsedOnceForEqualScopes() {
    assertThat(ExpressionCompiler.analyze("a + 1", EMPTY_SCOPE.addVariable("a", FieldType.LONG)))
        .isSameAs(
            ExpressionCompiler.analyze("a + 1", EMPTY_SCOPE.addVariable("a", FieldType.LONG)));
  }

  @Test
  void analysisFollowsTheTypeAndIndexOfAVariable() {
    Scope scope = EMPTY_SCOPE;
    for (int index = 0; index < 2; index++) {
      for (FieldType type : FieldType.values()) {
        assertThat(ExpressionCompiler.analyze("a", scope.addVariable("a", type)))
            .isEqualTo(new ExpressionCompiler.Analysis(type, index, List.of(index), List.of()));
      }
      scope = scope.addVariable("b", FieldType.LONG);
    }
  }
}
