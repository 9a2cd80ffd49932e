# shellcheck shell=bash
# Sourced by ./freshpipe and by the package's bin/freshpipe.

# Usage: launch_freshpipe LIBRARY_DIRECTORY ARGUMENT...
# Replaces the shell with the JVM in JAVA_HOME. The directory holds the jars and node-jvm.options.
launch_freshpipe() {
  local library_directory=$1 java_options extra_options
  shift
  # With no locale, the JVM could neither decode nor open a name that is not ASCII.
  if [[ $(locale charmap 2>/dev/null) == ANSI_X3.4-1968 ]]; then
    export LC_ALL=C.UTF-8
  fi
  if [[ ${1:-} == node ]]; then
    read -ra extra_options <<<"${FRESHPIPE_NODE_JAVA_OPTIONS:-}"
    # With a lower soft limit, the collector would run continuously while the node starts.
    java_options=("@$library_directory/node-jvm.options" "-Dfreshpipe.heap.min_soft_limit_bytes=$((512 << 20))")
  else
    read -ra extra_options <<<"${FRESHPIPE_JAVA_OPTIONS:-}"
    java_options=(--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow)
    # By default, the JVM prints its warnings on standard output, where they would corrupt --json.
    java_options+=(-Xlog:disable -Xlog:all=warning:stderr)
    case "${1:-} ${2:-}" in
      "bench seed" | "bench format") java_options+=(-XX:+UseParallelGC -XX:MaxRAMPercentage=70 -XX:ErgoHeapSizeLimit=24g -XX:+UseTransparentHugePages) ;;
      # A pause of the load generator would be measured as latency.
      "bench "*)
        java_options+=(-XX:+UseZGC -XX:MaxRAMPercentage=50 -XX:ErgoHeapSizeLimit=24g -Xms768m -XX:-ZUncommit
          -XX:+UseCompactObjectHeaders -XX:+PerfDisableSharedMem -Dio.netty.leakDetection.level=disabled)
        ;;
      "sidecar "*) java_options+=(-XX:+UseZGC -Xms256m -Xmx1g -XX:+UseCompactObjectHeaders -XX:+PerfDisableSharedMem -XX:+ExitOnOutOfMemoryError -Dio.netty.leakDetection.level=disabled) ;;
      # Four JVMs may share two cores for a minute, where the optimizing compiler costs more than it saves.
      "demo "*)
        java_options+=(-XX:+UseZGC -Xms256m -Xmx1g -XX:SoftMaxHeapSize=256m -XX:TieredStopAtLevel=1)
        export FRESHPIPE_NODE_JAVA_OPTIONS="-Xms256m -XX:SoftMaxHeapSize=256m -XX:TieredStopAtLevel=1 ${FRESHPIPE_NODE_JAVA_OPTIONS:-}"
        ;;
      # On a virtual machine, the page faults of a growing heap would take half of an import's time.
      "backfill "* | "training-set "* | "export "*)
        java_options+=(-XX:+UseParallelGC -XX:MaxNewSize=1g -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders)
        # With its default limits, the JIT compiler takes 30% of the CPU time of a million rows.
        [[ $1 == backfill ]] || java_options+=(-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000)
        ;;
      *) java_options+=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1) ;;
    esac
  fi
  exec "$JAVA_HOME/bin/java" "${java_options[@]}" "${extra_options[@]}" \
    -cp "$library_directory/*" io.freshpipe.cli.Main "$@"
}
