// Asks one peer, and fills the page. Only the best and the top make that peer ask others, so the top is read
// again only when the best has changed or it has grown old, a structure is read once, and a hidden page asks nothing.

const REFRESH_MS = 3000;
const TOP_REFRESH_MS = 30000;
const TIMEOUT_MS = 10000;
const ROWS = 8;
const IDS_SHOWN = 20;
const RESTORED_FROM = { resumed: "its own disk", recovered: "an earlier state", lost: "nothing" };

const key = new URLSearchParams(location.search).get("key");
const ringView = new RingView(byId("ring"), byId("legend"));
let clockOffsetS = 0; // the peer's clock less the browser's
let latest = null;
let topRead = { at: -Infinity, head: null };
let topRows = new Map();

const peerNow = () => Date.now() / 1000 + clockOffsetS;

async function read(path) {
  const headers = key ? { Authorization: `Bearer ${key}` } : {};
  const response = await fetch(`v1/${path}`, { headers, signal: AbortSignal.timeout(TIMEOUT_MS) });
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  clockOffsetS = (Date.parse(response.headers.get("Date")) - Date.now()) / 1000 || 0;
  return body;
}

function showFigure(id, value, note) {
  byId(id).textContent = value;
  byId(`${id}-note`).textContent = note;
}

function showStatus(status) {
  const { best, peers, up, remaining_s: remaining } = status;
  Object.assign(byId("state"), { textContent: status.state, className: `badge ${status.state}` });
  byId("reason").textContent = status.stop_reason ?? "";
  byId("source").textContent = `as peer ${status.peer} knew it at ${new Date().toLocaleTimeString()}`;
  const aim = status.direction === "maximize" ? "higher is better" : "lower is better";
  showFigure("best", best ? significant(best.fitness, 6) : "–", best ? aim : "none that this peer is sure of");
  showFigure("evaluations", count(status.evaluations), `${count(status.failures)} failed`);
  const rate = status.evaluations_per_minute;
  showFigure("rate", count(rate), `a minute, or ${count(rate / Math.max(1, up))} a live peer`);
  const done = peers - status.not_done.length - status.retired.length;
  showFigure("up", `${count(up)} / ${count(peers)}`, `${count(status.down.length)} down, ${count(done)} done`);
  showFigure("copies", count(status.missing_copies), `the archive keeps ${status.copies} of each`);
  const left = remaining === null ? "no end foreseen" : `about ${duration(remaining)} left`;
  showFigure("elapsed", duration(status.elapsed_s), status.state === "running" ? left : status.state);
  byId("obstacles").replaceChildren(...status.obstacles.map(obstacleItem));
}

function obstacleItem({ message, peers, remedy }) {
  const more = peers.length > IDS_SHOWN ? ` and ${count(peers.length - IDS_SHOWN)} more` : "";
  const ids = peers.length ? ` Ids: ${peers.slice(0, IDS_SHOWN).join(", ")}${more}.` : "";
  const advice = remedy.split("`").map((part, index) => (index % 2 ? html("code", {}, part) : part));
  return html("li", {}, message, ids, html("span", { class: "quiet" }, ...advice));
}

function showRestarts(members) {
  const restarted = members.filter((member) => member.outcome in RESTORED_FROM).sort((a, b) => b.started - a.started);
  const row = ({ id, outcome, started }) => {
    const badge = html("span", { class: `badge ${outcome}` }, outcome);
    const cells = [id, badge, RESTORED_FROM[outcome], `${duration(peerNow() - started)} ago`];
    return html("tr", {}, ...cells.map((cell) => html("td", {}, cell)));
  };
  byId("restarts").replaceChildren(...restarted.slice(0, ROWS).map(row));
  const tally = Object.keys(RESTORED_FROM).map(
    (outcome) => `${count(restarted.filter((member) => member.outcome === outcome).length)} ${outcome}`,
  );
  byId("restarts-note").textContent = restarted.length ? `Last starts: ${tally.join(", ")}.` : "No peer has restarted.";
}

function showCharts() {
  if (!latest) return;
  const { status, ring } = latest;
  const bests = ring.history.filter((sample) => sample.best !== null).map((sample) => [sample.elapsed_s, sample.best]);
  if (status.best) bests.push([Math.max(status.elapsed_s, bests.at(-1)?.[0] ?? 0), status.best.fitness]);
  drawChart(byId("fitness"), bests, { stepped: true, label: (value) => significant(value, 6) });
  const label = (value) => (value < 1000 ? significant(value, 3) : count(value));
  drawChart(byId("throughput"), rates(ring.history), { fromZero: true, label });
}

// A row is kept while its candidate stays in the top, so that one that the reader has opened stays open.
function topRow({ id, fitness }, index) {
  if (!topRows.has(id)) {
    const row = { rank: html("span", { class: "quiet" }), fitness: html("b", {}), loaded: false };
    Object.assign(row, { brief: html("code", {}, "…"), full: html("pre", {}) });
    const summary = html("summary", {}, row.rank, row.fitness, html("code", { class: "quiet" }, id.slice(0, 8)), row.brief);
    topRows.set(id, Object.assign(row, { node: html("li", {}, html("details", {}, summary, row.full)) }));
  }
  const row = topRows.get(id);
  row.rank.textContent = index + 1;
  row.fitness.textContent = significant(fitness, 6);
  return [id, row];
}

async function loadStructure([id, row]) {
  if (row.loaded) return;
  const entry = await read(`candidates/${id}`);
  row.brief.textContent = brief(entry.structure).slice(0, 300);
  row.full.textContent = JSON.stringify(entry, null, 2);
  row.loaded = true;
}

async function refreshTop(best) {
  if (!best || (best.id === topRead.head && performance.now() - topRead.at < TOP_REFRESH_MS)) return;
  try {
    const { candidates, unreachable } = await read(`top?k=${ROWS}`);
    topRead = { at: performance.now(), head: best.id };
    topRows = new Map(candidates.map(topRow));
    byId("top").replaceChildren(...[...topRows.values()].map((row) => row.node));
    byId("top-note").textContent = unreachable ? `Peers that could not be asked: ${count(unreachable)}.` : "";
    await Promise.all([...topRows].map(loadStructure));
  } catch (error) {
    byId("top-note").textContent = `This list may be out of date: ${error.message}`;
  }
}

async function refresh() {
  try {
    // The history is read first, so that no best in it is newer than the one that ends the curve.
    const ring = await read("ring");
    const status = await read("status");
    latest = { status, ring };
    byId("offline").hidden = true;
    showStatus(status);
    ringView.draw(ring.members, status, peerNow());
    showRestarts(ring.members);
    showCharts();
    await refreshTop(status.best);
  } catch (error) {
    const advice = "The page keeps trying; every other peer serves the same one.";
    Object.assign(byId("offline"), { hidden: false, textContent: `No news from this peer (${error.message}). ${advice}` });
  }
}

async function keepRefreshing() {
  for (;;) {
    while (document.hidden) await new Promise((shown) => document.addEventListener("visibilitychange", shown, { once: true }));
    await refresh();
    await new Promise((waited) => setTimeout(waited, REFRESH_MS));
  }
}

addEventListener("resize", showCharts);
keepRefreshing();
