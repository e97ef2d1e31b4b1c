// What the page knows, when it asks again, and what the reader's actions change.

const REFRESH_MS = 3000;
const TOP_REFRESH_MS = 30000;
const YOUNG_S = 300; // until then, the leaders change all the time
const SURVEY_MS_A_PEER = 100; // lineages and failures are gathered from every peer
const LINEAGES = 20;
const TABLE_MS_A_PEER = 10; // in a large ring, the table of peers is fetched from many of them
const HIDDEN_FACTOR = 30;
const LAST_COUNTS_MS = 200; // they may arrive after the finish, when the peer is about to exit
const WATCH_S = 25;
const INSIGHT_MS = 6000;
const INSIGHT_MS_A_RESULT = 3;
const SAMPLE_MS_A_RESULT = 12; // each new sample is fitted anew

const overview = new Reading();
let ring, best, leaders, lineages, failures, entries, progress, membership, sample, front, niches;
const linkedIds = () => Array.from(document.querySelectorAll("a[href^='#candidate=']"), (link) => link.getAttribute("href").split("=")[1]);
const explorer = new Explorer((id) => entries.load(id), linkedIds);
const versionOf = ({ state, epoch }) => `${state} ${epoch}`;
const leadersVersion = (status) => `${versionOf(status)}, ${status.best?.id} ${byId("depth").value}`;
const lineagesVersion = (status) => `${versionOf(status)}, ${status.best?.id}`;
// What was read after the finish stays true without a majority.
const isFinal = ({ version }, status) => status.state === "finished" && version?.split(",")[0] === versionOf(status);
const ringView = new RingView(byId("ring"));
let panel = {}; // what the address's fragment has opened
let finishedAt = -Infinity;
let isGathering = false;
let isExploring = false;
let wake = () => {}; // ends the wait between two refreshes

// A run may be rescored, or begun again with the same id, and nothing of the old run must stay on the page.
function forgetTheRun() {
  [ring, best, leaders, lineages, failures, sample, front, niches] = Array.from({ length: 8 }, () => new Reading());
  explorer.forget();
  [entries, progress, membership] = [new Entries(), new Progress(), new Membership()];
  show("top");
  if (panel.candidate) loadCandidate(panel.candidate, entries, panel.generations, render);
}

// Within one run, neither the epoch nor the best goes back.
function isAnotherRun({ run_id: id, status }, known) {
  const sign = status.direction === "maximize" ? 1 : -1;
  return id !== (known?.run_id ?? id) || status.epoch < known?.status.epoch || sign * status.best?.fitness < sign * best.value?.fitness;
}

function render() {
  const status = overview.value?.status;
  const members = status ? withStates(ring.value?.members ?? [], overview) : [];
  showVerdict(overview);
  showContact(overview, members);
  if (!status) return;
  const isLive = !overview.error;
  if (!isLive) doubtTheBest(); // other reads may have ended since
  showObstacles(overview.value, isLive);
  showFigures(status, best, members, isLive);
  showGoodput(status);
  ringView.draw(members, status, isLive);
  showZones(status, isLive);
  membership.draw(status);
  progress.draw(ring.value?.history ?? [], status, best);
  showTop(leaders, entries, status, isLive);
  showScatter(leaders, entries);
  showInsights();
  showSearch(status, lineages);
  showRestarts(members, status);
  showPeers(members);
  showFailures(failures, status);
  if (panel.run) show("panel-body", describeRun(overview.value));
  if (panel.peer) show("panel-body", describePeer(panel.peer, members, status));
  if (panel.candidate) show("panel-body", describeCandidate(panel.candidate, entries, overview.value, leaders.error ? null : leaders.value, panel.generations, panel.saving));
}

// An answer that was on its way during the finish must not undo it.
async function readOverview() {
  const asked = performance.now();
  const answer = await read("overview");
  if (finishedAt > asked) return overview.value;
  shownRun = answer.run_id;
  if (isAnotherRun(answer, overview.value)) forgetTheRun();
  return answer;
}

function doubtTheBest() {
  const status = overview.value?.status;
  const isOver = status?.state === "finished" && (!overview.error || hasExited(overview));
  const doubt = new Error(overview.error ? "there is no news from this peer" : "this peer cannot be sure of the best now");
  const insights = [sample, front, niches].filter((each) => each.value);
  for (const each of [best, leaders, lineages, ...insights]) each.error = isOver && isFinal(each, status) ? null : doubt;
}

// What the page shows may be out of date, so it is marked until the peer has answered again.
function doubtEverything() {
  if (overview.error || !overview.value) return;
  overview.error = Object.assign(new Error("the page is asking again"), { isChecking: true });
  doubtTheBest();
  render();
}

async function refresh() {
  const failed = () => [ring, leaders, lineages].filter((each) => each.error);
  const before = failed();
  await refreshOnce();
  // The verdict was read before whatever made that read fail.
  if (!overview.error && overview.value.status.best && failed().some((each) => !before.includes(each))) {
    doubtEverything();
    await refreshOnce();
  }
}

// Reads that follow one another can take several timeouts to fail, and the verdict must not stay up for that long.
async function keepingTheVerdictCurrent(reads) {
  const ended = Promise.all(reads);
  while (!(await Promise.race([ended, sleep(REFRESH_MS)]))) {
    await overview.refresh(readOverview);
    if (overview.error || !overview.value.status.best) doubtTheBest();
    render();
  }
}

async function refreshOnce() {
  await overview.refresh(readOverview);
  const status = overview.value?.status;
  if (overview.error || !status.best) doubtTheBest();
  else best.set(status.best);
  if (overview.error) return;
  progress.note(status);
  membership.note(status);
  if (status.failure_causes.length && !document.hidden && !isGathering) gatherFailures(status);
  if (status.best && !document.hidden && !isExploring) gatherInsights(overview.value).catch(showOwnFault);
  const lineagesMs = Math.max(TOP_REFRESH_MS, SURVEY_MS_A_PEER * status.peers);
  await keepingTheVerdictCurrent([
    ring.refresh(() => read("ring").then(withLinkKeys), TABLE_MS_A_PEER * status.peers * (document.hidden ? HIDDEN_FACTOR : 1), versionOf(status)),
    status.best && refreshLeaders(status),
    status.best && !document.hidden && lineages.refresh(() => read(`lineages?k=${LINEAGES}`), lineagesMs, lineagesVersion(status)),
  ]);
}

async function refreshLeaders(status) {
  const { best: { id }, state, elapsed_s: elapsed } = status;
  const isSettled = ranksAllLeaders(leaders.value, status) && (elapsed > YOUNG_S || state === "finished");
  const depth = byId("depth").value;
  await leaders.refresh(() => read(`top?k=${depth}`), isSettled ? TOP_REFRESH_MS : 0, leadersVersion(status));
  if (leaders.error) return;
  const { candidates } = leaders.value;
  if (candidates.length && best.value?.id === id && !isFinal(best, overview.value.status)) best.set(candidates[0], leaders.version);
  if (document.hidden && state !== "finished") return;
  render();
  await entries.loadSome([measuredWinner(status) ?? [], candidates].flat().map((each) => each.id));
}

// It may wait long for peers that are down, so no refresh waits for it.
async function gatherFailures({ peers, state, failures: total }) {
  const { causes, unreachable } = failures.value ?? {};
  if (!failures.error && unreachable?.length === 0 && causes.reduce((sum, cause) => sum + cause.count, 0) === total) return;
  isGathering = true;
  await failures.refresh(() => readExactly("failures", 1000 * WATCH_S), Math.max(2 * REFRESH_MS, SURVEY_MS_A_PEER * peers), state);
  isGathering = false;
  showFailures(failures, overview.value.status);
}

// These answers can be large and slow, so no refresh waits for them, and the larger they are the rarer.
async function gatherInsights({ subject, status }) {
  const gather = (reading, path, extraMs) => reading.refresh(() => readExactly(path, 1000 * WATCH_S), INSIGHT_MS + (extraMs || 0), versionOf(status));
  isExploring = true;
  await Promise.all([
    gather(sample, "sample", SAMPLE_MS_A_RESULT * sample.value?.points.length),
    subject.objectives.length > 1 && gather(front, "front", INSIGHT_MS_A_RESULT * front.value?.candidates.length),
    subject.niches.length > 0 && gather(niches, "niches", INSIGHT_MS_A_RESULT * niches.value?.candidates.length),
  ]);
  isExploring = false;
  showInsights();
}

function showInsights() {
  const { subject, status } = overview.value;
  const doubts = Object.entries({ front, "map of niches": niches, sample }).map(([name, { value, error, time, version }]) => {
    if (error) return value ? `The ${name} is that of ${moment(time)}: ${error.message}. ` : `The ${name} cannot be read: ${error.message}. `;
    if (value && (!status.best || (status.state === "finished" && version !== versionOf(status)))) return `The ${name} is that of ${moment(time)}. `;
    return value?.complete === false && `Results may be missing from the ${name}. `;
  });
  byId("explore-stale").hidden = !doubts.some(Boolean);
  show("explore-stale", doubts);
  const winner = measuredWinner(status);
  explorer.update({ subject, sample: sample.value, front: front.value?.candidates, niches: niches.value?.candidates, best: entries.get((winner ?? best.value)?.id).value, winner });
}

// Whatever goes wrong in the page, it must not go on showing the last verdict, nor stop asking.
function showOwnFault(error) {
  overview.error = error;
  showVerdict(overview);
  showContact(overview, []);
}

async function keepRefreshing() {
  for (;;) {
    const woken = new Promise((resolve) => (wake = resolve));
    if (!document.hidden && peerNow() - overview.time > WATCH_S) doubtEverything(); // the machine has slept
    await refresh().then(render).catch(showOwnFault);
    const usualMs = document.hidden ? 1000 * WATCH_S : REFRESH_MS;
    const timer = setTimeout(wake, performance.now() - finishedAt < REFRESH_MS ? LAST_COUNTS_MS : usualMs);
    await woken;
    clearTimeout(timer);
  }
}

// That answer has all that the page shows, since no other read may get through.
async function takeTheFinish(text) {
  const [{ last, ...answer }, exact] = [JSON.parse(text), parseExactly(text).last];
  const { status } = answer;
  if (last.ring) await withLinkKeys(last.ring);
  if (answer.run_id !== (shownRun ??= answer.run_id)) return; // the next refresh forgets the old run first
  if (status.epoch < overview.value?.status.epoch) return; // the run has been continued, or begun again
  await Promise.all(exact.entries.map((entry) => entries.load(entry.id, true, () => entry)));
  overview.set(answer);
  finishedAt = performance.now();
  const settle = (reading, value, version = versionOf(status)) => value && reading.settle(value, version);
  settle(best, status.best);
  settle(leaders, last.top, leadersVersion(status));
  settle(lineages, last.lineages, lineagesVersion(status));
  settle(ring, last.ring);
  settle(failures, exact.failures, status.state);
  for (const [name, reading] of Object.entries({ sample, front, niches })) settle(reading, exact[name]);
  if (!status.best) doubtTheBest();
  render();
}

// Peers may exit just after the finish, between two refreshes, so one request always waits for it at the peer.
// A browser makes only six connections to a peer, so one tab waits for all.
async function watchForTheFinish() {
  while (!viewingKey) await sleep(REFRESH_MS / 10);
  const name = await sign("tabs"); // any page of this origin can list the names of locks
  const tabs = new BroadcastChannel(name);
  const finish = (text) => takeTheFinish(text).catch(showOwnFault).then(() => wake());
  tabs.onmessage = ({ data }) => finish(data);
  navigator.locks.request(`finish ${name}`, async () => {
    for (;;) {
      const isOver = overview.value?.status.state === "finished";
      const path = `overview?wait_s=${WATCH_S}&leaders=${byId("depth").value}`;
      const text = !isOver && (await ask(path, 3000 * WATCH_S).then((response) => response.text()).catch(() => null));
      if (text && JSON.parse(text).status.state === "finished") {
        tabs.postMessage(text);
        await finish(text);
      } else if (!text) await sleep(REFRESH_MS / 3);
    }
  });
}

function followTheAddress() {
  const [, kind, id] = location.hash.match(/^#(run|peer|candidate)(?:=(\w+))?$/) ?? [];
  if (!kind || (kind !== "run" && !id)) return byId("panel").close();
  panel = { [kind]: id ?? true, generations: GENERATIONS };
  show("panel-title", { run: "This run", peer: `Peer ${id}`, candidate: `Candidate ${id?.slice(0, 8)}` }[kind]);
  show("panel-body");
  byId("panel").showModal();
  render();
  if (panel.candidate) loadCandidate(id, entries, panel.generations, render);
}

async function act({ target }) {
  const [{ action }, opened] = [target.dataset, panel];
  if (target.id === "close") byId("panel").close();
  else if (action === "further") await loadCandidate(opened.candidate, entries, (opened.generations += GENERATIONS), render);
  else if (action) {
    opened.saving = "Downloading…";
    render();
    opened.saving = await download(opened.candidate, action);
  }
  if (action) render();
}

byId("panel").addEventListener("click", act);
byId("panel").addEventListener("close", () => {
  if (byId("panel").open) return;
  panel = {};
  history.replaceState(null, "", location.pathname + location.search);
});
byId("metric").addEventListener("input", ({ target }) => sessionStorage.setItem("metric", target.value));
byId("better").addEventListener("input", ({ target }) => sessionStorage.setItem(`better ${byId("metric").value}`, target.value));
byId("depth").addEventListener("input", () => wake());
for (const region of document.querySelectorAll(".scroll")) region.addEventListener("keydown", moveInTable);
addEventListener("input", render);
addEventListener("resize", render);
addEventListener("hashchange", followTheAddress);
document.addEventListener("visibilitychange", () => {
  if (document.hidden) return;
  if (1000 * (peerNow() - overview.time) > 2 * REFRESH_MS) doubtEverything();
  wake();
});
forgetTheRun();
keepRefreshing();
if (location.hash) followTheAddress();
watchForTheFinish();
