# What the trials of the files in deploy/ share.

say() { printf '%4d s  %s\n' "$SECONDS" "$*"; }

fail() { say "FAILED: $*"; exit 1; }

# await SECONDS WHAT COMMAND...
await() {
    local began=$SECONDS limit=$1 what=$2
    shift 2
    until "$@" >/dev/null 2>&1; do
        ((SECONDS - began < limit)) || fail "waited $limit s until $what"
        sleep 1
    done
    say "$what (after $((SECONDS - began)) s)"
}

# A search in folder $1 whose evaluations sleep, and whose problem reads a data file when it is loaded.
write_project() {
    mkdir -p "$1"
    echo 0.25 >"$1/peak.txt"
    cat >"$1/search.toml" <<END
[problem]
factory = "hill:Hill"
[islands]
count = 1
population = 20
[archive]
size = 20
END
    cat >"$1/hill.py" <<END
import pathlib, random, time
import evoring

class Hill:
    def __init__(self):
        self.peak = float(pathlib.Path("peak.txt").read_text())

    def random(self, rng):
        return rng.uniform(1, 9)

    def breed(self, parents, rng):
        return parents[0].structure + rng.gauss(0, 0.3)

    def evaluate(self, x, parents):
        time.sleep(0.3)
        return evoring.Result(-abs(x - self.peak), random.Random(x).randbytes(25_000))
END
}

# The outcome of each start in these event logs, counted.
outcomes() { grep -h '"event":"restart"' "$@" | grep -o '"outcome":"[a-z]*"' | cut -d'"' -f4 | sort | uniq -c | xargs; }
