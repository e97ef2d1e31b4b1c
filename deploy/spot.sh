#!/usr/bin/env bash
# Runs a launcher on a cloud's spot machine, and sends it SIGTERM when the cloud gives notice:
#
#     spot.sh aws|azure|gcp METADATA_URL evoring launch run.toml --dir DIR --host ADDRESS --join HOST:PORT
#
# METADATA_URL is that of the cloud's instance metadata service; see docs/cluster.md. The script adds
# --leave-on-exit and a grace that fits the cloud's notice, and becomes the launcher, so signals reach that as usual.
set -uo pipefail

usage="usage: spot.sh aws|azure|gcp METADATA_URL evoring launch ..."
cloud=${1:?$usage} service=${2:?$usage}
shift 2

ask() {
    local path=$1
    shift
    curl --silent --noproxy '*' --max-time 2 "$@" "$service$path"
}

# Each returns 0 on notice, 1 without, and 2 if the service does not answer.
aws() {
    local token code
    token=$(ask /latest/api/token --fail -X PUT -H 'X-aws-ec2-metadata-token-ttl-seconds: 60') || return 2
    code=$(ask /latest/meta-data/spot/instance-action -H "X-aws-ec2-metadata-token: $token" -o /dev/null -w '%{http_code}')
    case $code in 200) return 0 ;; 404) return 1 ;; *) return 2 ;; esac
}

azure() {
    local name events
    name=$(ask '/metadata/instance/compute/name?api-version=2021-02-01&format=text' --fail -H 'Metadata: true') || return 2
    events=$(ask '/metadata/scheduledevents?api-version=2020-07-01' --fail -H 'Metadata: true') || return 2
    # The events of a whole scale set are listed. This puts each on a line of its own.
    tr '\n{' ' \n' <<<"$events" | grep -F '"Preempt"' | grep -F "\"$name\"" >/dev/null
}

gcp() {
    local answer
    answer=$(ask /computeMetadata/v1/instance/preempted --fail -H 'Metadata-Flavor: Google') || return 2
    [[ $answer == TRUE ]]
}

case $cloud in
    aws) grace_s=100 ;;  # of 120 s
    azure | gcp) grace_s=20 ;;  # of 30 s
    *) echo "$usage" >&2 && exit 2 ;;
esac

watch() {
    local last=1 now
    while kill -0 $$ 2>/dev/null; do
        "$cloud"
        now=$?
        if ((now == 0)); then
            echo "spot.sh: this machine has notice" >&2
            kill -TERM $$
            return
        elif ((now == 2 && last != 2)); then
            echo "spot.sh: $service does not answer as $cloud's metadata service, so a notice would be missed" >&2
        fi
        last=$now
        sleep 1
    done
}

watch &
exec "$@" --leave-on-exit --grace-s "$grace_s"
