package io.freshpipe.protocol.catalog;

/** The aggregate functions of a pipeline file. */
public enum FeatureFunction {
  COUNT,
  SUM,
  AVG,
  MIN,
  MAX,
  STDDEV,
  FIRST,
  LAST,
  LAST_N,
  COUNT_DISTINCT
}
