# shellcheck shell=bash
# Sourced by the other scripts. Defines find_jdk and require_jdk.

REQUIRED_JDK_VERSION=25
# A build needs javac. The package's launcher sets this to java, so that a JRE is enough.
REQUIRED_JDK_TOOL=javac
# The prefix into which .ci/run installs a JDK on a machine that has none.
JDK_INSTALL_PREFIX="${XDG_CACHE_HOME:-${HOME:-/tmp}/.cache}/freshpipe/jdk"

# Prints the home of the first JDK of at least REQUIRED_JDK_VERSION, or fails.
find_jdk() {
  local path_tool candidate major_version
  path_tool=$(readlink -f "$(command -v "$REQUIRED_JDK_TOOL")" 2>/dev/null) || path_tool=
  for candidate in "${JAVA_HOME:-}" "${path_tool%/bin/*}" /usr/lib/jvm/* /opt/java/* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* "$JDK_INSTALL_PREFIX/lib/jvm"; do
    [[ -x $candidate/bin/$REQUIRED_JDK_TOOL && -r $candidate/release ]] || continue
    major_version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$candidate/release")
    if ((${major_version:-0} >= REQUIRED_JDK_VERSION)); then
      echo "$candidate"
      return 0
    fi
  done
  return 1
}

# Exports JAVA_HOME, or exits with installation instructions.
require_jdk() {
  if ! JAVA_HOME=$(find_jdk); then
    cat >&2 <<MESSAGE
error: JDK $REQUIRED_JDK_VERSION or later was not found in JAVA_HOME, on PATH or under /usr/lib/jvm.
Install one and set JAVA_HOME, or run:
  micromamba create -y -p "$JDK_INSTALL_PREFIX" -c conda-forge openjdk=$REQUIRED_JDK_VERSION
MESSAGE
    exit 1
  fi
  export JAVA_HOME
}

require_maven() {
  if ! command -v mvn >/dev/null; then
    echo "error: mvn is not on PATH. Install Apache Maven 3.8 or later." >&2
    exit 1
  fi
}
