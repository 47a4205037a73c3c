# shellcheck shell=bash
# Sourced by bin/stitchgraph, bin/test and .ci/run.

# Exports JAVA_HOME as the first installation of Java 25 or newer that has the tool $1 (java or javac).
# Prints installation instructions and returns 1 if there is none.
find_jdk() {
    local required_tool=$1 java_on_path candidate major_version
    java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null) || true
    for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" \
        /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
        /Library/Java/JavaVirtualMachines/*/Contents/Home /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
        "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* "${HOME:-}"/.local/share/mise/installs/java/*; do
        [[ -n $candidate && -x $candidate/bin/$required_tool && -r $candidate/release ]] || continue
        major_version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$candidate/release")
        if ((${major_version:-0} >= 25)); then
            export JAVA_HOME=$candidate
            return 0
        fi
    done
    echo "stitchgraph: no JDK 25 or newer was found. Install one (https://adoptium.net/temurin/releases/?version=25," \
        "'apt install openjdk-25-jdk' or 'brew install openjdk@25'), or set JAVA_HOME to one." >&2
    return 1
}
