package io.freshpipe.protocol.catalog;

/** The aggregate functions of a pipeline file. Their order is part of the formats. */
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
  COUNT_DISTINCT,
  QUANTILE,
  TOP_K,
  DECAYED_SUM;

  public boolean returnsList() {
    return this == LAST_N || this == TOP_K;
  }
}
