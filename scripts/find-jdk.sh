# Sourced by the other scripts. find_jdk sets JAVA_HOME to Java 25 or later and returns 1 if there is none.
# require_jdk says how to get one instead. Each takes the tool that is needed: java or javac.

# shellcheck shell=bash
find_jdk() {
    local home line on_path
    on_path=$(command -v java) && on_path=$(readlink -f "$on_path")
    for home in "${JAVA_HOME:-}" "${on_path%/bin/java}" /usr/lib/jvm/* /opt/java/* /opt/*jdk* \
        "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* "${HOME:-}"/.cache/hopmail/jdk/lib/jvm \
        /Library/Java/JavaVirtualMachines/*/Contents/Home /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
        [[ -x $home/bin/$1 && -r $home/release ]] || continue
        while read -r line; do
            if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= 25)); then
                export JAVA_HOME=$home PATH=$home/bin:$PATH
                return 0
            fi
        done <"$home/release"
    done
    return 1
}

require_jdk() {
    if ! find_jdk "$1"; then
        echo "hopmail: no JDK 25 found. Install one (https://adoptium.net, or: sdk install java 25-tem), or set JAVA_HOME." >&2
        exit 2
    fi
}
