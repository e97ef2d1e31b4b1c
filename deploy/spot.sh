#!/usr/bin/env bash
# Runs a launcher on a cloud's spot machine, and sends it SIGTERM when the cloud gives notice:
#
#     spot.sh aws|azure|gcp METADATA_URL evoring launch run.toml --dir DIR --host ADDRESS --join HOST:PORT
#
# METADATA_URL is that of the cloud's instance metadata service; see docs/cluster.md. The script adds
# --leave-on-exit and a grace that fits the cloud's notice, and becomes the launcher, so signals reach that as usual.
# Unless EVORING_ZONE is set, it sets that too. The machine's type is the rack, since spot machines go by type and zone.
set -uo pipefail

usage="usage: spot.sh aws|azure|gcp METADATA_URL evoring launch ..."
cloud=${1:?$usage} service=${2:?$usage}
shift 2

ask() {
    local path=$1
    shift
    curl --silent --noproxy '*' --max-time 2 "$@" "$service$path"
}

aws_token() { ask /latest/api/token --fail -X PUT -H 'X-aws-ec2-metadata-token-ttl-seconds: 60'; }
aws_value() { ask "/latest/meta-data/$1" -H "X-aws-ec2-metadata-token: $token" "${@:2}"; }
azure_value() { ask "/metadata/instance/compute/$1?api-version=2021-02-01&format=text" --fail -H 'Metadata: true'; }
gcp_value() { ask "/computeMetadata/v1/instance/$1" --fail -H 'Metadata-Flavor: Google'; }

# Each prints ZONE/RACK, or fails.
aws_zone() {
    local token zone type partition
    token=$(aws_token) && zone=$(aws_value placement/availability-zone-id --fail) &&
        type=$(aws_value instance-type --fail) || return
    partition=$(aws_value placement/partition-number --fail)  # only a partition placement group has one
    echo "$zone/$type${partition:+-$partition}"
}

azure_zone() {
    local region zone type domain
    region=$(azure_value location) && zone=$(azure_value zone) && type=$(azure_value vmSize) &&
        domain=$(azure_value platformFaultDomain) || return
    echo "$region${zone:+-$zone}/$type${domain:+-$domain}"
}

gcp_zone() {
    local zone type
    zone=$(gcp_value zone) && type=$(gcp_value machine-type) || return
    echo "${zone##*/}/${type##*/}"
}

# Each returns 0 on notice, 1 without, and 2 if the service does not answer.
aws() {
    local token answer
    token=$(aws_token) || return 2
    answer=$(aws_value spot/instance-action -w '%{http_code}')
    # Hibernation begins at once, and keeps the memory and the disk. To the ring it is a pause.
    case $answer in *'"hibernate"'* | *404) return 1 ;; *200) return 0 ;; *) return 2 ;; esac
}

events_s=130  # the first request turns Azure's events on, which may take two minutes
azure() {
    local name events
    name=$(azure_value name) || return 2
    events=$(ask '/metadata/scheduledevents?api-version=2020-07-01' --fail -H 'Metadata: true' --max-time "$events_s") ||
        return 2
    events_s=2
    # The events of a whole scale set are listed. This puts each on a line of its own. These three can take the disk.
    # One that has started stays listed for some minutes after the machine is back.
    tr '\n{' ' \n' <<<"$events" | grep -E '"(Preempt|Terminate|Redeploy)"' | grep -v '"Started"' | grep -F "\"$name\"" >/dev/null
}

gcp() {
    local answer
    answer=$(gcp_value preempted) || return 2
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
        if ((now == 0)) && kill -0 $$ 2>/dev/null; then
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

if [[ -z ${EVORING_ZONE-} ]]; then
    EVORING_ZONE=$("${cloud}_zone" || { sleep 1 && "${cloud}_zone"; }) ||
        echo "spot.sh: $service does not tell this machine's zone, so its peer has none" >&2
    export EVORING_ZONE
fi

watch >/dev/null &
exec "$@" --leave-on-exit --grace-s "$grace_s"
