package io.freshpipe.core.compute.expression;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.freshpipe.protocol.catalog.FieldType;
import java.util.Arrays;
import java.util.List;
import org.codehaus.commons.compiler.CompileException;
import org.codehaus.janino.ClassBodyEvaluator;

/** Compiles SQL scalar expressions: parses, checks types, and generates a class with Janino. */
public final class ExpressionCompiler {
  /**
   * The static properties of a valid expression.
   *
   * @param plainInputIndex as {@link CompiledExpression#getPlainInputIndex}
   * @param timeZoneNames the literal ones, which are not checked, since JDKs know different names
   */
  public record Analysis(
      FieldType type,
      int plainInputIndex,
      List<Integer> inputIndexes,
      List<String> timeZoneNames) {}

  private record Translation(Analysis analysis, Binder binder, CodeGenerator code) {}

  private record Source(String sql, Scope scope) {}

  // Versions of a view share most expressions, so a replay reuses code that the JIT has compiled.
  private static final Cache<Source, CompiledExpression> COMPILED =
      Caffeine.newBuilder().maximumSize(4096).executor(Runnable::run).build();

  // An apply that has timed out leaves its analyses to the next. A key retains no text or scope.
  private static final Cache<HashValue128, Analysis> ANALYSES =
      Caffeine.newBuilder().maximumSize(1 << 16).executor(Runnable::run).build();

  private ExpressionCompiler() {}

  /**
   * Returns the comments of a valid expression, each from its {@code --} to the end of its line.
   */
  public static List<String> listComments(String sql) {
    return SqlSyntax.listComments(sql);
  }

  /** Makes every check of {@link #compile}, without the cost of loading a class. */
  public static Analysis analyze(String sql, Scope scope) {
    var hash = Hashing.xxh3_128().hashStream().putString(sql).putString(scope.timeVariable());
    for (Scope.Variable variable : scope.variables()) {
      hash.putString(variable.name())
          .putString(variable.type().name())
          .putBoolean(variable.isList())
          .putInt(variable.failureIndex());
    }
    return ANALYSES.get(hash.get(), _ -> translateSql(sql, scope).analysis());
  }

  /** Compiles {@code sql}, or throws {@link ExpressionException}. */
  public static CompiledExpression compile(String sql, Scope scope) {
    return COMPILED.get(new Source(sql, scope), _ -> generateClass(sql, scope));
  }

  private static CompiledExpression generateClass(String sql, Scope scope) {
    Translation translation = translateSql(sql, scope);
    ClassBodyEvaluator compiler = new ClassBodyEvaluator();
    compiler.setParentClassLoader(ExpressionCompiler.class.getClassLoader());
    compiler.setImplementedInterfaces(new Class<?>[] {CompiledExpression.Evaluator.class});
    try {
      compiler.cook(translation.code().getClassBody());
      Object evaluator = compiler.getClazz().getConstructor().newInstance();
      compiler.getClazz().getField("constants").set(evaluator, translation.code().getConstants());
      return new CompiledExpression(
          translation.analysis().type(),
          translation.binder().getInputIndexes(),
          translation.binder().getInputUses(),
          translation.analysis().plainInputIndex(),
          translation.binder().getComputedPatternCount(),
          (CompiledExpression.Evaluator) evaluator);
    } catch (CompileException | ReflectiveOperationException e) {
      throw new IllegalStateException(
          "generated invalid code for " + Suggestions.quoteText(sql), e);
    }
  }

  private static Translation translateSql(String sql, Scope scope) {
    SqlSyntax syntax = new SqlSyntax(sql);
    Binder binder = new Binder(syntax, scope);
    try {
      Term root = binder.bindExpression(syntax.parse());
      int plainInputIndex =
          root instanceof Term.Input input
              ? input.index()
              : root.equals(Binder.TIME_VARIABLE)
                  ? CompiledExpression.TIME_INPUT
                  : CompiledExpression.NO_INPUT;
      return new Translation(
          new Analysis(
              root.type(),
              plainInputIndex,
              Arrays.stream(binder.getInputIndexes()).boxed().toList(),
              binder.getTimeZoneNames()),
          binder,
          new CodeGenerator(root));
    } catch (ExpressionException e) {
      throw addQuotingHint(e, sql, scope);
    }
  }

  private static ExpressionException addQuotingHint(
      ExpressionException error, String sql, Scope scope) {
    for (Scope.Variable variable : scope.variables()) {
      String name = variable.name();
      if (SqlSyntax.requiresQuotes(name) && sql.contains(name) && !sql.contains('"' + name + '"')) {
        return new ExpressionException(
            error.getMessage()
                + " (the name "
                + name
                + " must be in SQL double quotes: \""
                + name
                + "\")");
      }
    }
    return error;
  }
}
