#!/usr/bin/env bash
# Runs a ring as a job array, one task for each machine, so that Slurm can requeue any of them alone:
#
#     sbatch --array=0-74 --cpus-per-task=8 --time=1-00:00:00 deploy/evoring.sbatch RUN.toml DIR
#     evoring start --dir DIR --min-peers 60 --wait 3600
#
# Each task is one peer, and joins when it gets its node. To add machines, submit further indices: --array=75-99.
# With MACHINES after DIR, the tasks share out the ids of `evoring init --peers N` instead.
#
# DIR must be on a file system that every node sees and that supports locks. The peers find each other through it,
# and a task that is requeued on another node resumes from it. Further arguments go to `evoring launch`.
# `evoring` must be on the PATH. Where nodes cannot reach each other by their Slurm names, set EVORING_HOST to
# a network interface, such as ib0, or to a name in which %N stands for the node's, such as %N-ib.
#
#SBATCH --job-name=evoring
#SBATCH --nodes=1
#SBATCH --ntasks=1
#SBATCH --requeue
#SBATCH --open-mode=append
#SBATCH --signal=B:USR1@120
set -uo pipefail

usage="usage: sbatch --array=0-LAST evoring.sbatch RUN.toml DIR [MACHINES] [OPTION...]"
run_file=${1:?$usage} folder=${2:?$usage}
shift 2
if [[ ${1-} =~ ^[0-9]+$ ]]; then
    set -- --machines "$@"
fi

host=${EVORING_HOST:-%N}
host=${host//%N/${SLURMD_NODENAME-}}
if [[ -e /sys/class/net/$host ]]; then
    host=$(ip -o address show dev "$host" | awk -F '[ /]+' '{print $4; exit}')
fi

# The default grace of 20 s fits within Slurm's default KillWait of 30 s, and within the warning of the time limit.
# Slurm does not requeue a task that exits by itself, so the launcher's patience must outlast a file server's restart.
evoring launch "$run_file" --dir "$folder" --host "$host" --port 0 --http-port 0 \
    --machine "${SLURM_ARRAY_TASK_ID:?$usage}" --exit-when-finished \
    --patience-s "${EVORING_PATIENCE_S:-900}" "$@" &
launcher=$!

# USR1 warns of the time limit, at which Slurm would end the task for good. TERM comes with a preemption, a
# requeue or a cancellation, and Slurm itself decides what follows.
# A long --grace-s can outlast the warning, so the requeue waits for the launcher only until ALRM.
requeue=false preempted=false ended=false overdue=false
trap 'requeue=true; kill -TERM "$launcher"; timeout 75 tail --pid=$$ -f /dev/null || kill -ALRM $$ &' USR1
trap 'overdue=true' ALRM
trap 'kill -TERM "$launcher"; ended=true' TERM

# Where a partition has a GraceTime, only steps hear of a preemption at once. This one passes that on, as USR2.
trap 'preempted=true; kill -TERM "$launcher"' USR2
srun --overlap --ntasks=1 --job-name=notice \
    bash -c "trap 'kill -USR2 $$; exit' TERM; while kill -0 $$ 2>/dev/null; do sleep 1 & wait; done" &

# All tasks ask at once, and one that exited after a refusal by a busy controller would never run again.
ask_for_requeue() {
    for _ in {1..12}; do
        scontrol requeue "${SLURM_ARRAY_JOB_ID}_${SLURM_ARRAY_TASK_ID}" && return
        sleep 3
    done
    return 1
}

requeued=false
while kill -0 "$launcher" 2>/dev/null; do  # a signal interrupts `wait`
    $overdue && ! $requeued && ask_for_requeue && requeued=true
    wait "$launcher"
done
wait "$launcher"
code=$?

if $requeue; then
    $requeued || ask_for_requeue || exit 1
    exit "$code"
fi
# A task that exits by itself may count as complete, so a preempted one waits for Slurm to end it.
while $preempted && ! $ended; do
    sleep 1
done
exit "$code"
