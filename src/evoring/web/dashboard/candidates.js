// Candidates: the leaderboard, fitness against a metric, and one candidate in the panel.

const ENTRIES_KEPT = 2000;
const READS_A_REFRESH = 40;
const READS_AT_ONCE = 3;
const GENERATIONS = 8;
const WEIGHTS_TIMEOUT_MS = 3600000; // files may take gigabytes
const HISTORY_TIMEOUT_MS = 25000;
const GAIN_SOURCES = {
  wide: "the wide island", open: "open islands", local: "local islands", sheltered: "sheltered islands", distribution: "the distribution", random: "random structures",
};
const FOUND_AT = " found at"; // stands among the metrics' names

const candidateLink = (id, text = html("code", {}, id.slice(0, 8))) => html("a", { href: `#candidate=${encodeURIComponent(id)}` }, text);

// Each candidate is read once. Looking for one that is not kept makes the peer ask all others, so a miss is kept too.
class Entries {
  #readings = new Map();
  #rows = new Map(); // of the history, for those that are not kept; or why there is none

  get(id) {
    return this.#readings.get(id) ?? new Reading();
  }

  async load(id, again = false, question = () => readExactly(`candidates/${encodeURIComponent(id)}`)) {
    const reading = this.get(id);
    this.#readings.delete(id);
    this.#readings.set(id, reading);
    if (this.#readings.size > ENTRIES_KEPT) this.#readings.delete(this.#readings.keys().next().value);
    if (again || !(reading.value || reading.error?.status === 404)) {
      await reading.refresh(question);
      if (reading.value) reading.brief = brief(reading.value.structure).slice(0, 160);
    }
    return reading.value;
  }

  // The entry, or else as much as the history has of it.
  known(id) {
    return this.get(id).value ?? this.#rows.get(id)?.value;
  }

  whyUnknown(id) {
    const { error } = this.get(id);
    return !error ? "" : error.status !== 404 ? "cannot be read" : (this.#rows.get(id)?.reason ?? "looking in the history…");
  }

  // One search brings several generations. `child` bounds where it looks.
  async loadRow(id, child) {
    if (this.get(id).error?.status !== 404 || this.#rows.get(id)?.isFinal) return;
    if (this.#rows.size > ENTRIES_KEPT) this.#rows.clear();
    const before = child?.origin ? `&before=${Math.ceil(child.origin.time)}` : "";
    try {
      const { rows, is_complete: isFinal } = await readExactly(`candidates/${id}/ancestors?generations=${GENERATIONS}${before}`, HISTORY_TIMEOUT_MS);
      this.#rows.set(id, { isFinal, reason: isFinal ? "not kept, and not in the history" : "not kept, and not in the latest history" });
      for (const row of rows) this.#rows.set(row.id, { isFinal: true, value: { metrics: {}, ...row, origin: row, isRow: true } });
    } catch (error) {
      this.#rows.set(id, { reason: "not kept, and the history cannot be read now" });
    }
  }

  // A few at a time, the best first: early in a run, the whole leaderboard changes between two refreshes.
  async loadSome(ids) {
    const due = ids.filter((id) => !this.get(id).value && this.get(id).error?.status !== 404).slice(0, READS_A_REFRESH);
    const work = async () => {
      while (due.length) {
        const id = due.shift();
        if (!(await this.load(id)) && this.get(id).error.status !== 404) due.length = 0;
      }
    };
    await Promise.all(Array.from({ length: READS_AT_ONCE }, work));
  }
}

// Archived candidates may follow the leaders. They have no rank, since better results have been dropped.
const ranksAllLeaders = (top, status) => top?.exact_to >= Math.min(top?.candidates.length, status.leaders);

function showTop({ value: top, time, error }, entries, status, isLive) {
  const reason = error?.message;
  byId("top-stale").hidden = !(top && reason);
  byId("top-card").classList.toggle("outdated", Boolean(reason));
  if (!top) return show("top-note", "No leaderboard can be read yet.");
  show("top-stale", reason && `Not current: ${reason}. This is the list of ${moment(time)}.`);
  const { candidates, unreachable, exact_to: exactTo } = top;
  const [isExact, are, when] = [ranksAllLeaders(top, status), ...(isLive ? ["are", ""] : ["were", " at the finish"])];
  const row = ({ id, fitness, archived }, index) => [
    id,
    index < exactTo ? `${index + 1}` : isExact ? "–" : `${index + 1}?`,
    candidateLink(id, exactly(fitness)),
    html("code", {}, id.slice(0, 8)),
    archived ? "archived" : "leader",
    html("code", {}, entries.get(id).brief ?? "…"),
  ];
  show("top", table({ Rank: "quiet", Fitness: "strong", Id: "quiet optional", Kept: "quiet optional", Structure: "clipped" }, candidates.map(row)));
  show(
    "top-note",
    !reason && (isExact ? `These ranks ${are} exact${when}. ` : `Only the first ${count(exactTo)} ranks ${are} sure to be exact${when}. `),
    isExact && exactTo < candidates.length && "The rest have no rank, as better results may not have been kept. ",
    unreachable > 0 && `${counted(unreachable, "peer")} could not be asked. `,
    `An archived candidate is kept for ever, a leader while it is among the best ${count(status.leaders)}.`,
  );
}

function showScatter({ value: top, error }, entries) {
  const leaders = (top?.candidates ?? []).map(({ id }) => entries.get(id).value).filter(Boolean);
  const numeric = ({ metrics }) => Object.keys(metrics).filter((name) => typeof metrics[name] === "number");
  const chosen = sessionStorage.getItem("metric");
  const names = [...new Set([...leaders.flatMap(numeric), ...(chosen ? [chosen] : [])])].filter((name) => name !== FOUND_AT).sort();
  const metric = chosen ?? names.find((name) => /size|param|weights/i.test(name)) ?? names[0] ?? FOUND_AT;
  const option = (name) => html("option", { value: name, "data-key": name }, name === FOUND_AT ? "when they were found" : name);
  show("metric", [...names, FOUND_AT].map(option));
  if (byId("metric").value !== metric) byId("metric").value = metric;

  const now = peerNow();
  const valueOf = (entry) => (metric === FOUND_AT ? entry.origin && Math.min(0, entry.origin.time - now) : entry.metrics[metric]);
  const points = leaders.map((entry) => ({ ...entry, value: valueOf(entry) })).filter(({ value }) => Number.isFinite(value));
  // A name does not say which way a metric is better, so there is no front until the reader has.
  const better = metric === FOUND_AT ? "" : (sessionStorage.getItem(`better ${metric}`) ?? "");
  byId("better").hidden = metric === FOUND_AT;
  if (byId("better").value !== better) byId("better").value = better;
  // They come best first, so one is on the front if none before it has as good a value, nor one as fit a better one.
  const [front, sign] = [[], better === "lower" ? 1 : -1];
  for (const point of better ? points : []) {
    if (sign * front.at(-1)?.value <= sign * point.value) continue;
    if (front.at(-1)?.fitness === point.fitness) front.pop();
    front.push(point);
  }
  const onFront = new Set(front.map(({ id }) => id));
  const legend = front.length > 0 && ` Those on the line are beaten by none with a ${better} value.`;
  show("scatter-note", points.length > 0 && [error && "Not current. ", `${count(points.length)} of the top ${count(top.candidates.length)}.`, legend]);
  if (!points.length) return drawNothing("scatter");
  const values = points.map(({ value }) => value);
  const age = -Math.min(...values);
  const ages = timeAxis(0, age, 4);
  const across = metric === FOUND_AT
    ? { ticks: ages.ticks.map((tick) => -tick), label: (tick) => (tick ? `−${duration(-tick)}` : "now"), share: (value) => 1 - ages.share(-value) }
    : valueAxis(values);
  const description = `Fitness of ${points.length} leaders against ${metric}`;
  drawChart("scatter", description, across, valueAxis(points.map(({ fitness }) => fitness)), (x, y) => {
    const dot = ({ id, fitness, value }) =>
      svg("a", { href: `#candidate=${id}`, tabindex: -1, "data-key": id },
        svg("title", {}, `${id.slice(0, 8)}: ${significant(fitness)} at ${significant(value)}`),
        svg("circle", { cx: x(value), cy: y(fitness), r: 4, class: onFront.has(id) ? "unbeaten" : "" }));
    const steps = front.map(({ fitness, value }, index) => (index ? `V${y(fitness)}H${x(value)}` : `M${x(value)} ${y(fitness)}`));
    return [svg("path", { class: "front", d: steps.join("") }), svg("g", {}, points.toReversed().map(dot))];
  });
}

function showSearch(status, { value, time, error }) {
  const { since_improvement_s: stalledS, evaluations_since_improvement: stalled, success_share: share } = status;
  const gains = Object.entries(status.gains).filter(([, part]) => part >= 0.005);
  const heads = status.state === "finished" ? "headed" : "heads";
  show("search", facts([
    [status.state === "finished" ? "From the best to the finish" : "Since the best improved", stalledS === null ? "–" : `${duration(stalledS)}, ${counted(stalled, "evaluation")}`],
    ["Children that beat their parents", share === null ? "–" : percent(share)],
    [`Lineages that ${status.state === "finished" ? "headed" : "head"} an island`, count(status.lineages)],
    gains.length > 0 && ["Recent gains came from", gains.map(([source, part]) => `${GAIN_SOURCES[source]} ${Math.round(100 * part)}%`).join(", ")],
    status.state === "running" && status.wide_share !== null && ["Children of the wide island", `${Math.round(100 * status.wide_share)}%`],
  ]));
  const row = ({ id, fitness, lineage, alive }) =>
    [lineage, html("code", {}, lineage.slice(0, 8)), candidateLink(id, exactly(fitness)), alive ? `${heads} an island` : `${heads} none`];
  show("lineages", table({ Lineage: "", "Its best": "strong", State: "quiet" }, value?.candidates.map(row) ?? []));
  show("lineages-note", value && error && `Not current: ${error.message}. This is the list of ${moment(time)}.`);
}

// The line of first parents, as far as it is known, each with the others that it was bred with.
function ancestry(entry, entries, generations) {
  const line = [];
  for (let child = entry; child?.parents.length && line.length < generations; ) {
    const parents = [...new Set(child.parents)].slice(0, line.length ? READS_AT_ONCE : Infinity);
    line.push(parents);
    child = parents.map((id) => entries.known(id)).find(Boolean);
  }
  return line;
}

async function loadCandidate(id, entries, generations, onProgress) {
  await entries.load(id, true);
  onProgress();
  await entries.loadRow(id);
  onProgress();
  let child = entries.known(id);
  for (let generation = 0; child && generation < generations; generation++) {
    const parents = [...new Set(child.parents)].slice(0, READS_AT_ONCE);
    await Promise.all(parents.map((parent) => entries.known(parent) ?? entries.load(parent)));
    for (const parent of parents) await entries.loadRow(parent, child);
    child = parents.map((parent) => entries.known(parent)).find(Boolean);
    onProgress();
  }
}

function describeAncestry(entry, entries, generations) {
  const line = ancestry(entry, entries, generations);
  if (!line.length) return quiet("It has no parents: it was drawn at random, seeded or submitted.");
  const parent = (id) => {
    const said = Number.isFinite(entries.known(id)?.fitness) ? significant(entries.known(id).fitness) : entries.whyUnknown(id);
    return html("span", { class: "parent" }, candidateLink(id), " ", said, " ");
  };
  const name = (index) => ["Parents", "Grandparents"][index] ?? `${index + 1} generations back`;
  return [
    facts(line.map((parents, index) => [name(index), parents.map(parent)])),
    line.length > 1 && quiet("Each row has the parents of the first in the row above that is known."),
    line.length === generations && html("button", { type: "button", "data-action": "further" }, "Further back"),
  ];
}

function describeCandidate(id, entries, { subject, status }, top, generations, saving) {
  const [entry, { error }] = [entries.known(id), entries.get(id)];
  const notKept = "No peer that answered keeps this candidate. Only the leaders and the archive are kept.";
  if (!entry) return html("p", {}, !error ? "Reading…" : error.status === 404 ? notKept : withCode(`It cannot be read: ${error.message}.`));
  const { fitness, archived, origin, holders, metrics, structure, objectives = [], niche = [], cost, notes = {}, isRow } = entry;
  const rank = top?.candidates.findIndex((each) => each.id === id) ?? -1;
  const isArchived = archived || top?.candidates[rank]?.archived;
  const kept = isRow ? "only as a row of the history" : error?.status === 404 ? "no longer" : [isArchived ? "archived for ever" : "while it is among the best", ", on peers ", peerLinks(holders)];
  const winner = measuredWinner(status)?.id === id && status.winner;
  return [
    facts([
      winner && ["Fitness", [html("b", {}, significant(winner.mean)), ` ${basisOf(winner)}`]],
      objectives.length ? false : winner ? ["Its best single draw", String(fitness)] : ["Fitness", [html("b", {}, String(fitness)), isNoisy(status) && ", a single draw"]],
      ...objectives.map((value, at) => [subject.objectives[at].name, html("b", {}, String(value))]),
      niche.length > 0 && ["Niche", niche.join(", ")],
      rank >= 0 && ["Rank", rank + 1],
      ["Id", html("code", {}, entry.id)],
      ["Kept", kept],
      ["Evaluated", origin ? ["by peer ", peerLink(origin.peer), `, at ${moment(origin.time)}`] : "not recorded"],
      origin?.lineage && ["Lineage", ["founded by ", candidateLink(origin.lineage)]],
      cost > 0 && ["Cost", significant(cost)],
      origin?.code && ["Code", html("code", {}, origin.code)],
    ]),
    !isRow && html("p", { class: "actions", "data-key": "actions" },
      html("button", { type: "button", "data-action": "weights" }, "Download weights"),
      html("button", { type: "button", "data-action": "json" }, "Download JSON"),
      html("span", { role: "status" }, saving)),
    Object.keys(metrics).length > 0 &&
      section("Metrics", facts(Object.entries(metrics).map(([name, value]) => [name, value === null ? "missing" : String(value.rawJSON ?? value)]))),
    Object.keys(notes).length > 0 &&
      section("Notes", Object.entries(notes).map(([name, note]) => [quiet(name), preformatted(typeof note === "string" ? note : JSON.stringify(note, null, 2))])),
    section("Ancestors", describeAncestry(entry, entries, generations)),
    section("Structure", preformatted(JSON.stringify(structure, null, 2))),
  ];
}

// A plain link would need the key in its address. Gives what to tell the reader.
async function download(id, kind) {
  try {
    const [path, name] = { weights: [`${id}/weights`, `${id}.weights`], files: [`${id}/files`, `${id}.tar`], json: [id, `${id}.json`] }[kind];
    const blob = await (await ask(`candidates/${path}`, WEIGHTS_TIMEOUT_MS)).blob();
    if (!blob.size) return "This candidate has no weights.";
    const link = html("a", { href: URL.createObjectURL(blob), download: name });
    link.click();
    setTimeout(() => URL.revokeObjectURL(link.href), HISTORY_TIMEOUT_MS);
    return `${counted(blob.size, "byte")}.`;
  } catch (error) {
    if (kind === "weights" && error.message.includes("has files")) return download(id, "files");
    return withCode(`It cannot be read: ${error.message}.`);
  }
}
