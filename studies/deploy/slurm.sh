#!/usr/bin/env bash
# Runs deploy/evoring.sbatch on a real Slurm of five nodes, through a start in batches, a requeue of all tasks, two
# kinds of node failure and the time limit. As root on Debian, with `evoring` on the PATH:
#
#     apt-get install --no-install-recommends slurmctld slurmd slurm-client munge iproute2 jq
#     studies/deploy/slurm.sh NEW_FOLDER
#
# Each node has its own network, host name and processes. All of them live inside one more such set of namespaces,
# which has no link to the machine's network and ends with this script. It takes about 10 minutes, mostly asleep.
# DELAY_S shortens Slurm's hold on a requeued task, and REQUEUES adds that many more requeues of all tasks.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
source "$here/common.sh"

if [[ $$ != 1 ]]; then
    mkdir -m 755 "${1:?usage: slurm.sh NEW_FOLDER}"
    exec unshare --net --uts --pid --mount-proc --fork --kill-child bash "$here/slurm.sh" "$(realpath "$1")"
fi
cd "$1"
export SLURM_CONF=$PWD/slurm.conf
declare -A init  # each node's first process

start_controller() {
    hostname head
    { echo 127.0.0.1 localhost; echo 192.168.77.100 head; for n in {1..5}; do echo "192.168.77.$n node$n"; done; } >hosts
    mount --bind hosts /etc/hosts
    ip link set lo up
    ip link add name switch type bridge
    ip address add 192.168.77.100/24 dev switch
    ip link set switch up
    cat >slurm.conf <<END
ClusterName=trial
SlurmctldHost=head
AuthInfo=socket=$PWD/munge.socket,cred_expire=${DELAY_S:-120}
StateSaveLocation=$PWD/state
SlurmdSpoolDir=$PWD/spool-%n
SlurmctldPidFile=$PWD/slurmctld.pid
SlurmdPidFile=$PWD/slurmd-%n.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
SchedulerParameters=sched_interval=5
MailProg=/bin/true
SelectType=select/cons_tres
SlurmdParameters=config_overrides
SlurmdTimeout=20
NodeName=node[1-5] CPUs=3 RealMemory=4000
PartitionName=all Nodes=ALL Default=YES State=UP
END
    mungekey --create --keyfile munge.key
    munged --foreground --force --key-file munge.key --socket "$PWD/munge.socket" --pid-file "$PWD/munge.pid" \
        --seed-file "$PWD/munge.seed" 2>munge.log &
    await 10 "munge is up" test -S munge.socket
    slurmctld -D 2>slurmctld.log &
}

start_node() {
    unshare --net --uts --pid --mount-proc --fork bash -c "
        hostname node$1
        until ip address add 192.168.77.$1/24 dev eth0; do sleep 0.1; done
        ip link set lo up; ip link set eth0 up
        slurmd -D -N node$1 & wait" 2>"node$1.log" &
    until init[node$1]=$(pgrep --parent $!); do sleep 0.1; done
    ip link add "node$1" master switch up type veth peer name eth0 netns "${init[node$1]}"
}

signal_node() { kill "-$1" $(pgrep --ns "${init[$2]}" --nslist pid) 2>/dev/null || true; }
node_of() { squeue --noheader --jobs "${job}_$1" --format %N; }
status() { evoring status --dir ring --json | jq -e "$1"; }
last_started() { jq -e ".since > $2" "ring/peer-$1.json"; }
count_tasks() { [[ $(squeue --noheader --array --states "$1" | wc -l) == "$2" ]]; }

# Every peer must see all the others, and the search must move on from where it was.
await_whole_ring() {
    for peer in {0..11}; do
        until evoring status project/run.toml --at "$(jq -r .http "ring/peer-$peer.json")" --json 2>/dev/null |
            jq -e '.up == 12' >/dev/null; do
            ((++tries < 60)) || fail "peer $peer does not see all 12"
            sleep 1
        done
    done
    tries=0
    await 60 "the ring is whole, and past $((done_before + 100)) evaluations" status ".evaluations > $done_before + 100"
    local now
    now=$(evoring best --dir ring --json | jq .fitness)
    jq -en "$now >= $best" >/dev/null || fail "the best fell from $best to $now"
    best=$now done_before=$(status .evaluations)
}

await_restart() {  # of every peer of these tasks
    for task in "$@"; do
        await 420 "task $task runs again" last_started $((3 * task + 2)) "$event"
    done
    await_whole_ring
}

start_controller
for n in {1..5}; do start_node "$n"; done
await 60 "five nodes are idle" bash -c '[[ $(sinfo --noheader --states idle --format %D) == 5 ]]'
write_project project
evoring init project/search.toml --peers 12 --out project/run.toml
tries=0 done_before=0 best=-100

say "== Task 0 starts alone, then tasks 1 to 3 together"
job=$(sbatch --parsable --hold --array=0-3 --cpus-per-task=3 --time=60 \
    "$here/../../deploy/evoring.sbatch" project/run.toml ring 4)
scontrol release "${job}_0"
await 60 "task 0 is up" status '.up == 3'
scontrol release "${job}_[1-3]"
evoring start --dir ring --wait 120
await_whole_ring
grep -m 1 "allowed cores" "slurm-${job}_0.out"

say "== All tasks are requeued, and the data file is missing for their first 20 s"
event=$(date +%s)
scontrol requeue "$job"
await 60 "all have stopped" count_tasks pending 4
mv project/peak.txt project/away
await 420 "task 0 runs again" last_started 0 "$event"
sleep 20
mv project/away project/peak.txt
await_restart 0 1 2 3

for ((round = 1; round <= ${REQUEUES:-0}; round++)); do
    say "== All tasks are requeued again ($round)"
    event=$(date +%s)
    scontrol requeue "$job"
    await_restart 0 1 2 3
done

say "== The node of task 1 falls silent with its locks held, as an NFSv3 server sees a power cut"
event=$(date +%s) silent=$(node_of 1)
ip link set "$silent" down
signal_node STOP "$silent"
await_restart 1
[[ -d ring/peer-3.1 ]] || fail "no folder was taken over"

say "== It was only paused, and comes back"
ip link set "$silent" up
signal_node CONT "$silent"
await 120 "its old peers have gone" bash -c 'for peer in 3 4 5; do flock -n ring/peer-$peer.lock true || exit; done'
scontrol update "NodeName=$silent" State=RESUME
await_whole_ring

say "== The node of task 2 crashes, and task 3 reaches its time limit"
event=$(date +%s) crashed=$(node_of 2)
kill -KILL "${init[$crashed]}"
scontrol update "JobId=${job}_3" TimeLimit=$(($(squeue --noheader --jobs "${job}_3" --format %M | cut -d: -f1) + 3))
await 420 "task 3 has requeued itself" last_started 11 "$event"
scontrol update "JobId=${job}_3" TimeLimit=60
await_restart 2

say "== The finish"
evoring stop --dir ring --wait 60
await 90 "all tasks have ended" count_tasks running,pending,completing 0
[[ $(scontrol --oneliner show job | grep -c 'JobState=COMPLETED.*ExitCode=0:0') == 4 ]] || fail "a task failed"
evoring export --dir ring --out results
starts=$(outcomes ring/peer-{0,1,2,3.1,4.1,5.1,6,7,8,9,10,11}/events.jsonl)
[[ $starts == *"12 new"* && $starts != *lost* ]] || fail "starts: $starts"
say "PASSED. Starts: $starts"
