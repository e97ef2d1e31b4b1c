#!/bin/bash
# Runs a scenario on real processes, on some of this machine's cores, and prints its course.
#   studies/overload/drill.sh launch 0-13 [EVORING [OPTIONS...]]
# EVORING is the command under test, which may be that of an earlier release. Run this with the checkout's Python active.
set -u
root=$(realpath "$(dirname "$0")/../..") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
grep -v '^machines' "$root/studies/overload/$1.toml" >"$work/$1.toml" # only the simulator reads that line
taskset -c "$2" timeout "${LIMIT_S:-300}" "${3:-evoring}" drill "$work/$1.toml" --dir "$work" --logs "$work/logs" "${@:4}" 2>&1 |
    grep -E 'did not start|Goodput  |idle |Disk of' | tr -s ' ' | cut -c1-120
cd "$root" && python -m studies.overload "$work/logs"
