package io.freshpipe.core.compute.expression;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.CCJSqlParserConstants;
import net.sf.jsqlparser.parser.CCJSqlParserUtil;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.parser.Token;

/**
 * Parses an expression with JSqlParser, restricted to the tokens of the documented language.
 *
 * <p>JSqlParser accepts many dialects at once: it reserves hundreds of words, and reads {@code a //
 * 2} as {@code a} and a comment. So it receives a normalized text, in which each name and literal
 * is a placeholder that {@link #getText} resolves.
 */
final class SqlSyntax {
  static final int MAX_LENGTH = 65_536;
  static final int MAX_NESTING = 32;
  static final int MAX_OPERATORS = 500;

  private static final Set<String> KEYWORDS =
      Set.of(
          "AND",
          "AS",
          "BETWEEN",
          "BOTH",
          "CASE",
          "DISTINCT",
          "ELSE",
          "END",
          "ESCAPE",
          "FALSE",
          "FOR",
          "FROM",
          "ILIKE",
          "IN",
          "IS",
          "LEADING",
          "LIKE",
          "NOT",
          "NULL",
          "OR",
          "THEN",
          "TRAILING",
          "TRUE",
          "WHEN");
  private static final Set<String> FUNCTIONS_WITH_SYNTAX =
      Set.of("CAST", "TRY_CAST", "TRIM", "SUBSTRING");
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<space>\\s++|--[^\\r\\n]*+)"
              + "|(?<string>(?:'[^']*+')++)"
              + "|(?<quoted>(?:\"[^\"]*+\")++)"
              + "|(?i:request)\\.(?<request>(?:\"[^\"]*+\")++|[\\p{L}_][\\p{L}\\d_]*+)"
              + "|(?<number>(?:\\d++\\.?+\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?+(?![\\w.]))"
              + "|(?<word>(?i:double\\s++precision\\b)|[\\p{L}_][\\p{L}\\d_]*+)(?=(?<call>\\s*+\\()?)"
              + "|<>|<=|>=|!=|==|\\|\\||::|/(?![/*])|[-+*%=<>(),]");

  private final String sql;
  private final StringBuilder normalized = new StringBuilder();
  private final List<String> placeholderTexts = new ArrayList<>();
  // Maps an offset in the normalized text to the offset in sql of the token that produced it.
  private final NavigableMap<Integer, Integer> sourceOffsets = new TreeMap<>();
  private String previousToken = "";
  private int nesting;
  private int operatorCount;

  SqlSyntax(String sql) {
    this.sql = sql;
  }

  static boolean requiresQuotes(String name) {
    return KEYWORDS.contains(name.toUpperCase(Locale.ROOT))
        || !name.matches("(request\\.)?[\\p{L}_][\\p{L}\\d_]*");
  }

  static List<String> listComments(String sql) {
    return TOKEN
        .matcher(sql)
        .results()
        .map(MatchResult::group)
        .filter(token -> token.startsWith("--"))
        .toList();
  }

  Expression parse() {
    normalizeTokens();
    // Complex parsing backtracks, in time that is exponential in the nesting.
    CCJSqlParser parser =
        CCJSqlParserUtil.newParser(normalized.toString()).withAllowComplexParsing(false);
    try {
      Expression expression = parser.Expression();
      if (parser.getToken(1).kind != CCJSqlParserConstants.EOF) {
        throw createSyntaxError(parser.getToken(1));
      }
      return expression;
    } catch (ParseException e) {
      throw createSyntaxError(parser.getToken(1));
    }
  }

  /** Returns the unquoted source text of a placeholder; any other token is its own text. */
  String getText(String token) {
    return token.matches("x?\\d+")
        ? placeholderTexts.get(Integer.parseInt(token.replace("x", "")))
        : token;
  }

  private void normalizeTokens() {
    requireAtMost(sql.length(), MAX_LENGTH, "characters");
    Matcher matcher = TOKEN.matcher(sql);
    for (int offset = 0; offset < sql.length(); offset = matcher.end()) {
      if (!matcher.region(offset, sql.length()).lookingAt()) {
        boolean isQuote = sql.charAt(offset) == '\'' || sql.charAt(offset) == '"';
        throw new ExpressionException(
            (isQuote ? "unterminated quote" : "unsupported syntax") + describePosition(offset));
      }
      if (matcher.group("space") == null) {
        sourceOffsets.put(normalized.length(), offset);
        normalized.append(normalizeToken(matcher)).append(' ');
      }
    }
    if (normalized.isEmpty()) {
      throw new ExpressionException("the expression is empty");
    }
    if (nesting != 0) {
      throw new ExpressionException("unbalanced parentheses, or CASE without END");
    }
  }

  private String normalizeToken(Matcher matcher) {
    String text = matcher.group();
    String token = text.toUpperCase(Locale.ROOT);
    boolean followsCase = previousToken.equals("CASE");
    if (previousToken.equals("+") && token.equals(")")) {
      // JSqlParser would skip "(+)", as Oracle's outer join.
      throw new ExpressionException("syntax error" + describePosition(matcher.start()));
    }
    previousToken = token;
    // Without complex parsing, a part of CASE or CAST can be a condition only inside parentheses.
    if (token.equals("WHEN")) {
      return followsCase ? "WHEN (" : ") WHEN (";
    }
    String prefix = followsCase ? "( " : "";
    if (matcher.group("string") != null) {
      return prefix + "'" + addPlaceholder(removeQuotes(text, "'")) + "'";
    }
    if (matcher.group("quoted") != null) {
      return prefix + "x" + addPlaceholder(removeQuotes(text, "\""));
    }
    String requestField = matcher.group("request");
    if (requestField != null) {
      String name = requestField.startsWith("\"") ? removeQuotes(requestField, "\"") : requestField;
      return prefix + "x" + addPlaceholder(ViewScopes.REQUEST_PREFIX + name);
    }
    if (matcher.group("number") != null) {
      return prefix + addPlaceholder(text);
    }
    boolean hasSyntax =
        KEYWORDS.contains(token)
            || (matcher.group("call") != null && FUNCTIONS_WITH_SYNTAX.contains(token));
    return prefix
        + (matcher.group("word") != null && !hasSyntax
            ? "x" + addPlaceholder(text)
            : normalizeOperator(token));
  }

  private String normalizeOperator(String token) {
    switch (token) {
      case "(", "CASE" -> requireAtMost(++nesting, MAX_NESTING, "levels of nesting");
      case ")", "END" -> nesting--;
      case "," -> {}
      default -> requireAtMost(++operatorCount, MAX_OPERATORS, "operators");
    }
    return switch (token) {
      case "THEN", "ELSE" -> ") " + token + " (";
      case "END", "AS" -> ") " + token;
      case "CAST", "TRY_CAST" -> token + " (";
      case "==" -> "=";
      default -> token;
    };
  }

  private int addPlaceholder(String text) {
    placeholderTexts.add(text);
    return placeholderTexts.size() - 1;
  }

  private static String removeQuotes(String text, String quote) {
    return text.substring(1, text.length() - 1).replace(quote + quote, quote);
  }

  static void requireAtMost(int count, int limit, String unit) {
    if (count > limit) {
      throw new ExpressionException("the expression exceeds the limit of " + limit + " " + unit);
    }
  }

  private ExpressionException createSyntaxError(Token token) {
    Map.Entry<Integer, Integer> source = sourceOffsets.floorEntry(token.beginColumn - 1);
    if (token.kind == CCJSqlParserConstants.EOF || source == null) {
      return new ExpressionException("syntax error: the expression is incomplete");
    }
    boolean isPredicate = token.image.matches("IS|IN|LIKE|ILIKE|BETWEEN|[<>=!]+");
    return new ExpressionException(
        "syntax error"
            + describePosition(source.getValue())
            + (isPredicate
                ? "; an operand is missing, or is a condition without parentheses"
                : ""));
  }

  private String describePosition(int offset) {
    return " at character "
        + (offset + 1)
        + ", near "
        + Suggestions.quoteText(Suggestions.truncateText(sql.substring(offset), 20));
  }
}
