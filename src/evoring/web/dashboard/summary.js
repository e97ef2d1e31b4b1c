// The top of the page: the peer's verdict on the run, whether that is current, the figures and their history.

const OTHER_PEERS = 6;
const RECENT_SAMPLES = 1500;
const LEVEL_COLOURS = { healthy: "0b7d70", finished: "3a5fc4", attention: "c4202e", stale: "596476" };

// So that a row of tabs shows which run needs somebody.
const icon = (level) =>
  "data:image/svg+xml,%3Csvg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 16 16'%3E%3Ccircle cx='8' cy='8' r='5.5' " +
  `fill='none' stroke='%23${LEVEL_COLOURS[level] ?? "cf8100"}' stroke-width='${level === "attention" ? 5 : 3}'/%3E%3C/svg%3E`;

// A run that has finished is still finished when its peers have exited. Any other state may have changed, and so may
// that if the peer is only silent, or if something else answers.
const hasExited = ({ value, error }) => Boolean(error?.isGone) && value?.health.level === "finished";

function showVerdict({ value, time, error }) {
  const isKnown = value && (!error || hasExited({ value, error }));
  const unknown = { level: "stale", label: error?.status === 401 ? "wrong key" : error?.isChecking ? "checking" : "no contact", headline: "" };
  const { level, label, headline } = isKnown ? value.health : unknown;
  byId("state").className = `badge ${level}`;
  byId("board").classList.toggle("outdated", !isKnown);
  if (byId("icon").getAttribute("href") !== icon(level)) byId("icon").href = icon(level);
  show("state", label);
  show("headline", withCode(headline));
  document.title = value ? `${label} · ${value.problem} · evoring` : `${label} · evoring`;
  if (!value) return;
  const peer = value.status.peer === null ? "a peer that has yet to join" : `peer ${value.status.peer}`;
  show("problem", value.problem);
  show("source", "run ", html("a", { href: "#run" }, html("code", {}, value.run_id)), `, as ${peer} knew it at ${moment(time)}`);
}

function describeRun({ run_id: id, problem, identity, status }) {
  const fields = (object) => Object.entries(object).map(([name, value]) => [name, html("code", {}, String(value))]);
  const about = [["Id", html("code", {}, id)], ["Problem", problem], ["Direction", status.direction]];
  const floor = status.floor === null ? "none yet" : significant(status.floor);
  return [
    facts([...about, ["Leaders kept", count(status.leaders)], ["Worst fitness kept", floor], ["Token", `generation ${status.token.generation}`]]),
    section("Stop rules", Object.keys(status.stop).length ? facts(fields(status.stop)) : withCode("None: it runs until `evoring stop`.")),
    Object.keys(status.settings).length > 0 && section("Settings changed since the start", facts(fields(status.settings))),
    Object.keys(identity).length > 0 && section("The problem's identity", facts(fields(identity))),
  ];
}

function showContact({ value, time, error }, members) {
  const isOver = hasExited({ value, error });
  byId("offline").hidden = byId("panel-stale").hidden = !error || Boolean(error.isChecking);
  byId("panel-body").classList.toggle("outdated", Boolean(error) && !isOver);
  if (!error) return;
  const others = otherPeers(members, value?.status);
  const elsewhere = others.length > 0 && html("p", {}, "The same page at other peers: ", others.map((member) => [dashboardLink(member), " "]));
  const ended = isOver ? "The run has finished, and the" : "Not current: the";
  show("panel-stale", `${ended} peer that served this page does not answer.`, value && ` This is from ${moment(time)}, ${ago(time)}.`);
  if (isOver) {
    const again = "Its counts may lack the last seconds. `evoring export` writes the results, and " +
      "`evoring run --keep-serving` on the run's folder serves this page again.";
    byId("offline").className = "notice finished";
    const since = `That was so at ${moment(time)}, ${ago(time)}. If the run has been continued since, this page cannot know it.`;
    return show("offline", html("p", {}, "The run has finished, and this peer has exited. ", since), quiet(withCode(again)), elsewhere);
  }
  const problem = error.status === 401
    ? "What answers at this address is not the peer that served this page. It may belong to another run or program. `evoring status` prints the link of each."
    : "No news from this peer, and the page keeps trying.";
  byId("offline").className = "notice attention";
  show(
    "offline",
    html("p", { role: "alert" }, withCode(problem)),
    quiet(value && `All below is from ${moment(time)}, ${ago(time)}. `, `The last try gave: ${error.message}.`),
    elsewhere,
  );
}

// Spread round the ring, so that they are unlikely to have failed together.
function otherPeers(members, status) {
  const down = new Set(status?.down);
  const known = members.filter((member) => member.http && member.id !== status?.peer);
  // A peer that was cut off before it fell silent took all the others for down.
  const others = status?.margin < 0 ? known : known.filter((member) => !down.has(member.id));
  return others.filter((_, index) => index % Math.ceil(others.length / OTHER_PEERS) === 0);
}

function dashboardLink({ http, link_key: key = "" }) {
  const scheme = /^(127\.[\d.]+|\[::1\]):\d+$/.test(http) ? "http" : "https";
  return html("a", { href: `${scheme}://${http}/?key=${key}` }, http);
}

// After the finish, they are about peers that have since exited too.
function showObstacles({ status, health }, isLive) {
  const item = ({ kind, message, peers, remedy }) => {
    const attributes = { class: `notice ${health.pressing.includes(kind) ? "attention" : "degraded"}`, "data-key": kind };
    const who = peers.length > 0 && [" Peers: ", peerLinks(peers), "."];
    return html("li", attributes, html("p", {}, withCode(message), who), quiet(withCode(remedy)));
  };
  show("obstacles", (isLive || status.state !== "finished") && status.obstacles.map(item));
}

function bestFigure(status, { value, time, error }) {
  const aim = status.direction === "maximize" ? "higher is better" : "lower is better";
  if (!value) return ["–", "none can be read"];
  if (error) return ["–", `cannot be read now; it was ${significant(isNoisy(status) ? status.winner.mean : value.fitness)} at ${moment(time)}`];
  if (!isNoisy(status)) return [candidateLink(value.id, significant(value.fitness)), aim];
  return [candidateLink(status.winner.id, significant(status.winner.mean)), `${basisOf(status.winner)}; ${aim}`];
}

const basisOf = ({ standard_error: spread, repeats }) =>
  repeats ? `± ${spread.toPrecision(2)}, from ${counted(repeats, "fresh repeat")}` : "one draw, which may be luck";
const measuredWinner = ({ winner }) => (winner?.repeats > 0 ? winner : null);
const isNoisy = ({ winner }) => Boolean(winner) && (winner.repeats > 0 || winner.standard_error === null);

// Only a member knows of missing copies and of restarts.
function isOutsider(status) {
  return status.state === "waiting" || status.obstacles.some(({ kind }) => kind === "applying");
}

function showFigures(status, best, members, isLive) {
  const { peers, up, margin, remaining_s: remaining, evaluations_per_minute: rate } = status;
  const failed = `${count(status.failures)} failed${status.infeasible ? `, ${count(status.infeasible)} infeasible` : ""}${status.pruned ? `, ${count(status.pruned)} pruned` : ""}${status.cost ? `; cost ${significant(status.cost)}${status.stop.cost ? ` of ${significant(status.stop.cost)}` : ""}` : ""}`;
  const majority = margin < 0 ? `${count(-margin)} short of a majority` : `a majority survives ${counted(margin, "more failure")}`;
  const fullest = Math.max(0, ...members.map((member) => member.archive_share));
  const room = status.obstacles.some(({ kind }) => kind === "no_room")
    ? [percent(1), `of the leaders' part, and archived entries use ${percent(fullest)} of theirs`]
    : [percent(fullest), "where it is fullest"];
  const missing = status.missing_copies ? `${count(status.missing_copies)} missing` : !status.lost_entries && !status.unfound_entries && !isOutsider(status) && "none missing";
  const copies = [`${status.copies} copies of each`, missing, status.entries_at_risk && `${count(status.entries_at_risk)} in one zone only`, status.under_replicated_s > 5 && `some work has lacked copies for ${duration(status.under_replicated_s)}`, status.unfound_entries && `no copy of ${count(status.unfound_entries)} in reach`, status.lost_entries && `every copy of ${count(status.lost_entries)} lost`].filter(Boolean).join(", ");
  const age = status.counts_age_s === null ? "not counted lately" : `counted ${duration(status.counts_age_s)} ago`;
  const left = status.stop_reason ? "finishing" : remaining === null ? "no end foreseen" : `about ${duration(remaining)} left`;
  const [isOver, then] = [status.state === "finished", "at the last contact"];
  const throughput = isOver
    ? [status.elapsed_s ? amount((60 * status.evaluations) / status.elapsed_s) : "–", "a minute, over the whole run"]
    : [amount(rate), isLive ? `a minute, ${amount(rate / Math.max(1, up))} a peer` : `a minute, ${then}`];
  const presence = isOver && !isLive
    ? ["Peers", count(peers), "at the finish"]
    : ["Peers up", `${count(up)} / ${count(peers)}`, !isLive ? then : status.members.length && !isOver ? majority : ""];
  const figures = [
    ["best", isNoisy(status) ? "Winner's fitness" : "Best fitness", ...bestFigure(status, best)],
    ["evaluations", "Evaluations", count(status.evaluations), isLive && status.state === "running" ? `${failed}; ${age}` : failed],
    ["rate", "Throughput", ...throughput],
    ["up", ...presence],
    ["room", "Archive room used", room[0], `${room[1]}; ${copies}`],
    ["elapsed", "Run time", duration(status.elapsed_s), !isLive && !isOver ? then : status.state === "running" ? left : status.state],
  ];
  const tile = ([id, name, value, note]) => {
    const figure = html("b", { id, class: (value.textContent ?? value).length > 8 ? "long" : "" }, value);
    return html("div", { class: "card" }, html("h2", {}, name), figure, html("p", { id: `${id}-note`, class: "quiet" }, note));
  };
  show("figures", figures.map(tile));
  if (status.winner) for (const label of document.querySelectorAll(".draws")) label.hidden = !isNoisy(status);
}

function showGoodput(status) {
  const row = (name, goodput, waste) => {
    const parts = [["goodput", goodput], ...Object.entries(waste).sort(([, one], [, other]) => other - one)];
    const shown = parts.filter(([use, share]) => use === "goodput" || share >= 5e-4);
    let end = 0;
    const bars = shown.map(([use, share]) => svg("rect", { class: `use-${use}`, x: (end += share) - share, width: share, height: 1 }));
    const label = ([use, share]) => html("li", { class: `use-${use}` }, `${(100 * share).toFixed(1)}% ${use.replace("_", " ")}`);
    return [name, [svg("svg", { viewBox: "0 0 1 1", preserveAspectRatio: "none", "aria-hidden": true }, bars), html("ul", { class: "key" }, shown.map(label))]];
  };
  byId("time-card").hidden = status.goodput === null;
  show("time", status.goodput !== null && facts([
    row("Whole run", status.goodput, status.waste),
    status.state === "running" && status.recent_goodput !== null && status.elapsed_s > 60 && row("Last minute", status.recent_goodput, status.recent_waste),
  ]));
}

// The peer thins its history to a few hundred samples, hours apart in a long run. So the page keeps what it has read.
class Progress {
  #recent = [];
  #vouched = []; // each best that the page has shown, when it first did and when it last did

  note({ elapsed_s, evaluations_per_minute, state }) {
    const sample = { elapsed_s, per_minute: state === "running" ? evaluations_per_minute : null };
    this.#recent = [...this.#recent.filter((each) => each.elapsed_s < elapsed_s).slice(-RECENT_SAMPLES), sample];
  }

  draw(history, status, best) {
    const [range, end] = [byId("range").value, status.elapsed_s];
    const start = { all: 0, half: end / 2 }[range] ?? Math.max(0, end - range);
    const recent = end - start < end / 3 ? this.#recent : this.#recent.slice(-1);
    const from = recent[0]?.elapsed_s ?? end;
    const samples = [...history.filter((sample) => sample.elapsed_s < from), ...recent];
    const points = (list, field) => list.filter((each) => each[field] !== null).map((each) => [each.elapsed_s, each[field]]);
    // The curve reaches the present only with a best that a majority has just vouched for (P4).
    if (best.value && !best.error) {
      if (this.#vouched.at(-2)?.[1] === best.value.fitness) this.#vouched.pop();
      this.#vouched = [...this.#vouched.slice(-RECENT_SAMPLES), [end, best.value.fitness]];
    }
    const sign = status.direction === "maximize" ? 1 : -1;
    const records = [];
    for (const point of [...points(history, "best"), ...this.#vouched].sort(([one], [other]) => one - other)) {
      if (!records.length || sign * point[1] > sign * records.at(-1)[1]) records.push([Math.min(point[0], end), point[1]]);
    }
    if (this.#vouched.length) records.push([Math.max(Math.min(this.#vouched.at(-1)[0], end), records.at(-1)[0]), records.at(-1)[1]]);
    drawCurve("fitness", records, [start, end], { stepped: true });
    drawCurve("throughput", points(samples, "per_minute"), [start, end], { fromZero: true });
  }
}
