#!/usr/bin/env bash
# Runs deploy/evoring.service under a live systemd, by the steps of docs/cluster.md, in a container that has no
# network. As root on Debian:
#
#     apt-get install --no-install-recommends debootstrap systemd-container python3-venv jq
#     studies/deploy/systemd.sh NEW_FOLDER
set -euo pipefail
here=$(dirname "$(realpath "$0")")
source "$here/common.sh"
mkdir "${1:?usage: systemd.sh NEW_FOLDER}"
cd "$1"

build() {
    local release mirror
    release=$(source /etc/os-release && echo "$VERSION_CODENAME")
    mirror=$(apt-get indextargets --format '$(REPO_URI)' "Release: $release" | sed -n 1p)
    debootstrap --variant=minbase --include=systemd,systemd-sysv,dbus,python3-venv "$release" root "$mirror"
    /usr/bin/python3 -m venv builder
    builder/bin/pip wheel --wheel-dir root/wheels "$here/../.."
    chroot root python3 -m venv /opt/evoring
    chroot root sh -c '/opt/evoring/bin/pip install --no-index /wheels/*.whl'
}

boot() {
    systemd-nspawn --directory root --boot --private-network --register=no --keep-unit --console=pipe \
        </dev/null >>console.log 2>&1 &
    container=$!
    await 60 "systemd is up" inside systemctl is-active multi-user.target
}

init() { pgrep --parent "$container" --exact systemd; }
inside() {
    nsenter --target "$(init)" --mount --pid --net --uts --ipc --root --wd \
        env -i PATH=/opt/evoring/bin:/usr/sbin:/usr/bin "$@"
}
status() { inside evoring status --dir /var/lib/evoring --json | jq -e "$1"; }
launcher() { inside systemctl show --value --property MainPID evoring; }
all_started_after() { jq -es "all(.since > $1)" root/var/lib/evoring/peer-?.json; }

await_progress() {
    await 90 "every peer has started again" all_started_after "$event"
    await 90 "the ring is whole, and past $((done_before + 50)) evaluations" \
        status ".up == 3 and .evaluations > $done_before + 50"
    done_before=$(status .evaluations) event=$(date +%s)
}

build >build.log 2>&1
boot
trap 'kill -KILL "$(init)" 2>/dev/null || true' EXIT
done_before=0 event=0

say "== Install and start"
write_project root/etc/evoring
inside evoring init /etc/evoring/search.toml --peers 3 --out /etc/evoring/run.toml
inside sh -c 'useradd --system evoring && chown -R evoring /etc/evoring'
echo 'LAUNCH=--host 127.0.0.1 --machine 0 --machines 1 --evaluators 1' >root/etc/evoring/launch.env
cp "$here/../../deploy/evoring.service" root/etc/systemd/system/
inside systemctl enable --now evoring
inside evoring start --dir /var/lib/evoring --wait 60
await_progress

say "== systemctl restart"
inside systemctl restart evoring
await_progress

say "== The launcher is killed"
inside bash -c "kill -KILL $(launcher)"
await_progress

say "== The run file is missing for 5 s, and the data file for 30 s"
mv root/etc/evoring/{peak.txt,away}
mv root/etc/evoring/run.{toml,away}
inside systemctl restart evoring
sleep 5
mv root/etc/evoring/run.{away,toml}
sleep 25
mv root/etc/evoring/{away,peak.txt}
await_progress

say "== A clean shutdown, and a boot"
inside systemctl poweroff || true
wait "$container"
boot
await_progress

say "== Every process dies at once, and a boot"
kill -KILL "$(init)"
wait "$container" || true
boot
await_progress

say "== The finish"
inside evoring stop --dir /var/lib/evoring --wait 60
await 60 "the run has finished" status '.state == "finished"'
inside systemctl stop evoring
[[ $(inside systemctl show --value --property Result evoring) == success ]] || fail "the unit did not stop cleanly"
starts=$(outcomes root/var/lib/evoring/peer-?/events.jsonl)
[[ $starts == "3 new "*" resumed" && $starts != *recovered* ]] || fail "starts: $starts"
say "PASSED under $(inside systemctl --version | sed -n 1p). Starts: $starts"
