#!/bin/bash
# Runs one drill of a series on this machine, on a private loopback with an MTU of 1,500, and prints its report.
#   studies/speed/here.sh NAME FIRST_CORE CORES [PARTS [SPARE]]
# Each of PARTS stands for a machine, with CORES cores for peers and SPARE more for its drill and clients.
# With LOSS=40, nftables drops that percentage of all packets for 40 s. Run it as root, with the checkout's Python active.
set -eu
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net "$0" "$@"
name=$1 first=$2 cores=$3 parts=${4:-1} each=$(($3 + ${5:-0})) work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
[ -z "${LOSS:-}" ] || nft --version >/dev/null
ip link set lo up mtu 1500 gso_max_segs 1
head -c 32 /dev/urandom >"$work/key"
start=$(($(date +%s) + 11))
for ((part = 0; part < parts; part++)); do
    taskset -c $((first + part * each))-$((first + part * each + each - 1)) unshare --pid --fork --mount-proc \
        python -m studies.speed.series "$name" --hosts "$(seq -s, -f 127.0.0.%g "$parts")" --index $part \
        --cores $((parts * cores)) --start-at $start --key-file "$work/key" --dir "$work" --logs "$work/logs" \
        >"$work/out-$part" 2>&1 &
done
touch "$work/outside.toml"
if [ -n "${LOSS:-}" ]; then
    sleep $((start + 40 - $(date +%s))) # the window has begun by then
    nft "add table ip loss; add chain ip loss input { type filter hook input priority 0; }"
    nft "add rule ip loss input numgen random mod 100 lt $LOSS drop"
    at=$(date +%s.%N)
    sleep 40
    nft delete table ip loss
    echo "faults = [{ kind = 'network', at = $at, until = $(date +%s.%N), loss = ${LOSS}e-2 }]" >"$work/outside.toml"
fi
wait
grep -q Wrote "$work/out-0" || tail "$work/out-0"
python -m studies.speed.report "$work/logs" --outside "$work/outside.toml"
