# shellcheck shell=bash
# Sourced by ./freshpipe and by the package's bin/freshpipe.

# A heap that grows stalls the event loop on page faults, so a node starts with its usual working size.
NODE_WORKING_HEAP_BYTES=$((1536 << 20))

# Usage: print_initial_heap_bytes JAVA_OPTION...
# Prints the lower of that size and the maximum heap under these options. A higher -Xms would override
# -XX:MaxRAMPercentage, and conflict with -Xmx. Invalid options are left for the node's JVM to report.
print_initial_heap_bytes() {
  local max_heap_bytes
  max_heap_bytes=$("$JAVA_HOME/bin/java" "$@" -XX:-AlwaysPreTouch -XX:InitialRAMPercentage=0 \
    -XX:+PrintFlagsFinal -version 2>/dev/null |
    awk '$2 == "MaxHeapSize" { print $4 }') || max_heap_bytes=$NODE_WORKING_HEAP_BYTES
  echo $((max_heap_bytes < NODE_WORKING_HEAP_BYTES ? max_heap_bytes : NODE_WORKING_HEAP_BYTES))
}

# Usage: launch_freshpipe LIBRARY_DIRECTORY ARGUMENT...
# Replaces the shell with the JVM in JAVA_HOME. The directory holds the jars and node-jvm.options.
launch_freshpipe() {
  local library_directory=$1 java_options extra_options
  shift
  if [[ ${1:-} == node ]]; then
    read -ra extra_options <<<"${FRESHPIPE_NODE_JAVA_OPTIONS:-}"
    java_options=("@$library_directory/node-jvm.options")
    java_options+=("-Xms$(print_initial_heap_bytes "${java_options[@]}" "${extra_options[@]}")")
  else
    read -ra extra_options <<<"${FRESHPIPE_JAVA_OPTIONS:-}"
    java_options=(--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow)
    case "${1:-} ${2:-}" in
      "bench seed" | "bench format") java_options+=(-XX:+UseParallelGC -XX:MaxRAMPercentage=70 -XX:ErgoHeapSizeLimit=24g -XX:+UseTransparentHugePages) ;;
      # A pause of the load generator would be measured as latency.
      "bench "*)
        java_options+=(-XX:+UseZGC -XX:MaxRAMPercentage=50 -XX:ErgoHeapSizeLimit=24g -Xms768m -XX:-ZUncommit
          -XX:+UseCompactObjectHeaders -XX:+PerfDisableSharedMem -Dio.netty.leakDetection.level=disabled)
        ;;
      # Four JVMs may share two cores for a minute, where the optimizing compiler costs more than it saves.
      "demo "*)
        java_options+=(-XX:+UseZGC -Xms256m -Xmx1g -XX:SoftMaxHeapSize=256m -XX:TieredStopAtLevel=1)
        export FRESHPIPE_NODE_JAVA_OPTIONS="-Xms256m -XX:SoftMaxHeapSize=256m -XX:TieredStopAtLevel=1 ${FRESHPIPE_NODE_JAVA_OPTIONS:-}"
        ;;
      "backfill "*) ;;
      *) java_options+=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1) ;;
    esac
  fi
  exec "$JAVA_HOME/bin/java" "${java_options[@]}" "${extra_options[@]}" \
    -cp "$library_directory/*" io.freshpipe.cli.Main "$@"
}
