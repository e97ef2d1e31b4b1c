// The peers: their table, their restarts, who has joined and left, and one peer in the panel.

const RECENT_S = 600;
const PEER_ROWS = 50;
const IDS_SHOWN = 12;
const CHANGES_KEPT = 4;
// The most troubling comes last.
const STATES = {
  up: "up",
  done: "done",
  retired: "retired",
  unknown: "not known",
  joining: "joining",
  draining: "draining",
  recovered: "just recovered",
  lost: "just lost its state",
  slow: "slow",
  stuck: "stuck",
  down: "down",
  silent: "no contact",
};
const SOURCES = { disk: "its disk", copy: "a copy" };
const TROUBLE = Object.fromEntries(Object.keys(STATES).map((state, rank) => [state, rank]));

const peerLink = (id) => html("a", { href: `#peer=${id}` }, id);

function peerLinks(ids) {
  const more = ids.length > IDS_SHOWN && ` and ${count(ids.length - IDS_SHOWN)} more`;
  return [ids.slice(0, IDS_SHOWN).map((id, index) => [index > 0 && ", ", peerLink(id)]), more];
}

// The table of a large ring is read less often than the status, so the status says who is down.
// Once the serving peer is silent, nothing is known of any peer but that it had finished or was retired.
function withStates(members, { value: { status }, error }) {
  const [down, now] = [new Set(status.down), peerNow()];
  const stateOf = ({ id, retired, role, done, outcome, started }) => {
    const ailment = ["stuck", "slow"].find((name) => status.obstacles.some(({ kind, peers }) => kind === name && peers.includes(id)));
    if (retired) return "retired";
    if (error && status.state !== "finished") return id === status.peer ? "silent" : "unknown";
    if (down.has(id)) return "down";
    if (role !== "active") return role;
    if (done || status.state === "finished") return "done";
    if (ailment) return ailment;
    return outcome in STATES && now - started < RECENT_S ? outcome : "up";
  };
  const hasRate = ({ id }) => !error && status.state === "running" && !down.has(id);
  return members.map((member) => ({ ...member, state: stateOf(member), per_minute: hasRate(member) ? member.per_minute : null }));
}

function showPeers(members) {
  const wanted = byId("filter").value.trim().toLowerCase();
  const matches = ({ id, address, http, host, zone, state }) => {
    const ports = [address, http].map((each) => each?.split(":").at(-1));
    // One or two digits are an id, since they begin nearly every port.
    if (/^\d+$/.test(wanted)) return [String(id), ...(wanted.length > 2 ? ports : [])].some((each) => each?.startsWith(wanted));
    return [address, http, host, zone, STATES[state]].some((each) => each?.toLowerCase().includes(wanted));
  };
  const rank = (member) => (String(member.id) === wanted ? Infinity : TROUBLE[member.state]);
  const found = members.filter(matches).sort((a, b) => rank(b) - rank(a) || a.id - b.id);
  const row = ({ id, state, address, evaluations, per_minute: rate }) =>
    [id, peerLink(id), badge(state, STATES[state]), address ?? "–", count(evaluations), rate === null ? "–" : amount(rate)];
  const columns = { Peer: "", State: "", Address: "optional", Evaluations: "number optional", "A minute": "number" };
  show("peers", table(columns, found.slice(0, PEER_ROWS).map(row)));
  const more = found.length > PEER_ROWS && `The first ${PEER_ROWS} of ${count(found.length)}, those in trouble first. Search for any other.`;
  show("peers-note", found.length ? more : "No peer matches.");
}

function showZones({ zones = [], lost_zone: lost, margin }, isLive) {
  const named = (name) => name || "(no label)";
  const verdict = ({ peers, up, is_outlasted: isOutlasted }) => {
    if (!isLive || margin < 0) return badge("unknown", "not known");
    if (2 * up < peers) return badge("down", up ? "mostly down" : "down");
    return isOutlasted ? badge("up", "can be lost") : badge("degraded", "must stay up");
  };
  const row = (zone) => [zone.name, named(zone.name), verdict(zone), `${count(zone.up)} / ${count(zone.peers)}`, count(zone.evaluators)];
  const gone = lost ? [[`/${lost.name}`, named(lost.name), badge("down", "lost"), `had ${count(lost.peers)}`, "–"]] : [];
  show("zones", table({ Zone: "zone", State: "", "Peers up": "number", Evaluators: "number optional" }, [...gone, ...zones.map(row)]));
}

function whatWasLost({ outcome, state_time: time, lost_evaluations: evaluations }) {
  if (outcome === "resumed") return "nothing";
  const work = outcome === "lost" ? "all its islands" : time ? `any work after ${moment(time)}` : "its last work";
  return evaluations ? `${work}: at least ${counted(evaluations, "evaluation")}` : work;
}

function lossesOf(members) {
  const sum = (field) => count(members.reduce((total, member) => total + member[field], 0));
  const last = Math.max(0, ...members.map((member) => member.last_loss));
  if (!last) return "none";
  return `${sum("times_recovered")} went back to a saved state and ${sum("times_lost")} lost all islands, the last ${ago(last)}`;
}

function showRestarts(members, status) {
  const restarted = members.filter(({ outcome }) => outcome && outcome !== "new").sort((a, b) => b.started - a.started);
  const row = (member) =>
    [member.id, peerLink(member.id), badge(member.outcome, member.outcome), whatWasLost(member), SOURCES[member.source] ?? "–", ago(member.started)];
  show("restarts", table({ Peer: "", Outcome: "", "What it lost": "", From: "", When: "" }, restarted.slice(0, PEER_ROWS).map(row)));
  const { former_recovered: recovered, former_lost: lost } = status;
  const present = restarted.length ? `Restarts that lost work, in the whole run: ${lossesOf(members)}.` : isOutsider(status) ? "" : "No peer has restarted.";
  const former = `Members' restarts that lost work: ${lossesOf(members)}. Former members' restarts: ${count(recovered)} went back to a saved state and ${count(lost)} lost all islands.`;
  show("restarts-note", recovered || lost ? former : present);
}

// The status names only the present members, so joins and departures are those that the page has seen.
class Membership {
  #members = null;
  #changes = [];

  note({ members }) {
    const [before, now] = [this.#members, new Set(members)];
    if (!now.size) return;
    this.#members = now;
    if (!before) return;
    const changes = [["joined", now.difference(before)], ["left", before.difference(now)]].filter(([, ids]) => ids.size);
    this.#changes = [...changes.map(([what, ids]) => [peerNow(), what, [...ids]]), ...this.#changes].slice(0, CHANGES_KEPT);
  }

  draw({ epoch, joining, leaving, retired }) {
    const groups = Object.entries({ Joining: joining, Draining: leaving, Retired: retired }).filter(([, ids]) => ids.length);
    show(
      "membership",
      html("p", {}, `Epoch ${count(epoch)}.`, groups.map(([name, ids]) => [` ${name}: `, peerLinks(ids), "."])),
      this.#changes.map(([time, what, ids]) => html("p", {}, `At ${moment(time)}, ${what}: `, peerLinks(ids), ".")),
    );
  }
}

function describePeer(id, members, status) {
  const member = members.find((each) => String(each.id) === id);
  if (!member) return html("p", {}, "The ring has no such member now.");
  const obstacles = status.obstacles.filter(({ peers }) => peers.includes(member.id));
  return [
    facts([
      ["State", badge(member.state, STATES[member.state])],
      ["Address", member.address ?? "not known"],
      member.zone && ["Zone", member.rack ? `${member.zone}, rack ${member.rack}` : member.zone],
      member.http && ["Its dashboard", dashboardLink(member)],
      ["Evaluations", `${count(member.evaluations)}${member.per_minute === null ? "" : `, ${amount(member.per_minute)} a minute`}`],
      member.cost_s && ["An evaluation takes", `${significant(member.cost_s, 3)} s`],
      member.recent_goodput !== null && status.state === "running" && ["Goodput in the last minute", percent(member.recent_goodput)],
      member.failures > 0 && ["Failed", `${count(member.failures)}, and ${percent(member.failing_share)} of the latest`],
      member.version && ["Version", member.version],
      member.code && ["Code", html("code", {}, member.code)],
      ["Room for archived entries used", percent(member.archive_share)],
      ["Missing copies", count(member.missing_copies)],
      member.outcome && ["Last start", `${member.outcome}${member.source ? ` from ${SOURCES[member.source]}` : ""}, at ${moment(member.started)}`],
      member.outcome && member.outcome !== "new" && ["It lost", whatWasLost(member)],
      ["Restarts that lost work", lossesOf([member])],
    ]),
    obstacles.map(({ message, remedy }) => html("div", { class: "notice degraded" }, withCode(message), quiet(withCode(remedy)))),
  ];
}
