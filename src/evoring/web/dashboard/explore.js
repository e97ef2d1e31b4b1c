// The cards that explain a search, for the dashboard and the report alike.

const BARS = 12;
const OPTIONS_SHOWN = 12;
const TREND_BINS = 10;
const LEAST_EXPLAINED = 0.1;
const POINTING_PX = 16;
const DOT_PX = 3; // its radius, as in style.css
const COMPARED_ROWS = 300;
const PICKS = ["A", "B"];
const OTHER_AXIS = { "niches-across": "niches-up", "niches-up": "niches-across" };

const scoreOf = (point, objective) => point.objectives?.[objective] ?? point.fitness;
const median = (values) => values.toSorted((one, other) => one - other)[values.length >> 1];
const clipped = (text, most) => (text.length > most ? `${text.slice(0, Math.max(1, most - 1))}…` : text);
const pickMark = (at, x, y) => svg("g", { class: "pick" }, svg("circle", { cx: x, cy: y, r: 8 }), svg("text", { x, y }, PICKS[at]));

// Fills a menu with pairs of a value and a label. Gives what the reader has chosen, or else the usual.
function offer(id, options, usual) {
  show(id, options.map(([value, label]) => html("option", { value, "data-key": value }, label)));
  const chosen = [byId(id).dataset.chosen, String(usual)].find((each) => options.some(([value]) => String(value) === each));
  byId(id).value = byId(id).dataset.shown = chosen;
  return chosen;
}

// A noisy run's winner goes by the mean of its repeats, and not by the draw that its entry has.
const asWinner = (entry, { id, structure, mean, repeats }) =>
  ({ id, structure, ...entry, fitness: mean, objectives: entry?.objectives?.length ? entry.objectives.with(0, mean) : undefined, repeats });

class Explorer {
  #data = {};
  #parameters = [];
  #importances = [];
  #picked = [];
  #nextPick = 1;
  #typed = new Map(); // the last text of each field
  #finders = new Map(); // for each chart, the result under the pointer
  #lookUp;
  #listedIds;

  // `lookUp` reads a candidate that these cards have not got. `listedIds` gives those that the rest of the page names.
  constructor(lookUp = async () => null, listedIds = () => []) {
    [this.#lookUp, this.#listedIds] = [lookUp, listedIds];
    const under = (event) => this.#finders.get(event.target.closest("svg, canvas")?.id)?.(event);
    byId("explore").addEventListener("click", (event) => under(event) && this.#pick(this.#nextPick, under(event)));
    byId("explore").addEventListener("pointermove", (event) => {
      const point = under(event);
      event.target.closest(".card")?.setAttribute("title", point ? this.#figures(point).map((pair) => pair.join(": ")).join("\n") : "");
    });
    byId("explore").addEventListener("input", ({ target }) => {
      if (target.dataset.pick) return this.#pickById(target);
      const other = byId(OTHER_AXIS[target.id]);
      if (other?.value === target.value) other.dataset.chosen = target.dataset.shown;
      target.dataset.chosen = target.value;
      if (target.id === "parameter") delete byId("scale").dataset.chosen;
      this.#draw();
    });
    addEventListener("resize", () => this.#data.subject && this.#draw());
  }

  // Takes `subject`, `sample`, `front`, `niches` and `best`; and a `winner` that has had repeats, whose entry `best` then is.
  // Nothing is drawn unless one of them has changed.
  update(data) {
    const isSameWinner = ["id", "mean"].every((name) => data.winner?.[name] === this.#data.winner?.[name]);
    if (["sample", "front", "niches", "best"].every((name) => data[name] === this.#data[name]) && isSameWinner && this.#data.subject) return;
    if (data.sample !== this.#data.sample) {
      [this.#parameters, this.#importances] = [parametersOf(data.sample?.points ?? [], data.subject.hidden), []];
    }
    this.#data = data;
    this.#draw();
  }

  forget() {
    [this.#data, this.#parameters, this.#importances, this.#picked] = [{}, [], [], []];
    byId("explore").hidden = true;
  }

  async #pick(at, point) {
    [this.#picked, this.#nextPick] = [this.#pair().with(at, point), 1 - at];
    this.#draw();
    const whole = point.structure === undefined && (await this.#lookUp(point.id));
    if (whole && this.#picked[at] === point) this.#pick(at, { ...whole, ...point });
  }

  async #pickById(input) {
    const [typed, { front, niches, sample }] = [input.value.trim().toLowerCase(), this.#data];
    this.#typed.set(input, typed);
    const points = [this.#best(), front, niches, sample?.points].flat().filter(Boolean);
    const ids = distinct([...points.map((each) => each.id), ...this.#listedIds(), typed.match(/^[0-9a-f]{32}$/)?.[0]]);
    const [id, rival] = typed.length >= 6 ? ids.filter((each) => each.startsWith(typed)) : [];
    const put = (point) => {
      input.setAttribute("aria-invalid", !point);
      this.#pick(Number(input.dataset.pick), point || false); // false leaves that side empty
    };
    const known = !rival && points.find((each) => each.id === id);
    put(known);
    const found = id && !rival && !known && (await this.#lookUp(id));
    if (found && this.#typed.get(input) === typed && !this.#picked[input.dataset.pick]) put(found);
  }

  #best() {
    const { best, winner, subject } = this.#data;
    return winner && (best || subject.objectives.length < 2) ? asWinner(best, winner) : best;
  }

  // Until the reader picks: the best, and the front's other end or a middling result.
  #pair() {
    const { front, sample } = this.#data;
    const middling = sample?.points.toSorted((one, other) => one.fitness - other.fitness)[sample.points.length >> 1];
    return [this.#picked[0] ?? front?.[0] ?? this.#best(), this.#picked[1] ?? (front?.length > 1 ? front.at(-1) : middling)];
  }

  #figures(point) {
    const scores = this.#data.subject.objectives.map(({ name }, at) => [name, String(scoreOf(point, at))]);
    if (point.repeats) scores.splice(1, 0, ["mean of", counted(point.repeats, "fresh repeat")]);
    return point.niche?.length ? [...scores, ["niche", point.niche.join(", ")]] : scores;
  }

  #draw() {
    const { subject: { objectives, niches: grid }, niches } = this.#data;
    this.#finders.clear();
    byId("explore").hidden = false;
    byId("front-card").hidden = byId("objective").hidden = objectives.length < 2;
    byId("front-card").classList.toggle("wide", objectives.length > 2 || !grid.length);
    byId("niches-card").hidden = !grid.length;
    byId("compare-card").classList.toggle("wide", !grid.length || objectives.length === 2);
    const objective = Number(offer("objective", objectives.map(({ name }, at) => [at, `for ${name}`]), 0));
    if (objectives.length > 1) this.#drawFront();
    if (grid.length) this.#finders.set("niches", drawNiches(niches ?? [], grid, objectives[0], this.#pair()));
    this.#drawParameter(objective, this.#drawImportances(objective));
    this.#drawPair();
  }

  // Each layer is a class and its points, and becomes one path. `place` gives a point's pixels.
  #dots(id, layers, place) {
    const placed = Object.entries(layers).map(([name, points]) => [name, points.map((point, at) => [...place(point, at), point])]);
    const all = placed.flatMap(([, dots]) => dots);
    this.#finders.set(id, ({ clientX, clientY }) => {
      const { left, top } = byId(id).getBoundingClientRect();
      const away = ([x, y]) => Math.hypot(clientX - left - x, clientY - top - y);
      const onTop = placed.at(-1)[1].filter((dot) => away(dot) <= DOT_PX);
      const near = onTop.length ? onTop : all.filter((dot) => away(dot) < POINTING_PX);
      return near.reduce((one, other) => (away(other) <= away(one) ? other : one), near[0])?.[2];
    });
    const marks = this.#pair().map((picked) => all.findLast(([, , point]) => point.id === picked?.id));
    return [
      placed.map(([name, dots]) => svg("path", { class: `dots ${name}`, d: dots.map(([x, y]) => `M${x} ${y}h0`).join("") })),
      marks.map((dot, at) => dot && pickMark(at, dot[0], dot[1])),
    ];
  }

  #drawFront() {
    const [{ objectives }, front, others] = [this.#data.subject, this.#data.front ?? [], this.#data.sample?.points ?? []];
    const pairs = objectives.flatMap((_, across) => objectives.slice(0, across).map((_, up) => [across, up, `front-${across}-${up}`]));
    const titled = ({ name, sign }) => `${name} (${sign > 0 ? "higher" : "lower"} is better)`;
    show("front", pairs.map(([across, up, id]) =>
      html("div", { "data-key": id }, quiet(`↑ ${titled(objectives[up])}`), svg("svg", { id, role: "img" }), quiet(`${titled(objectives[across])} →`))));
    show("front-note", front.length > 0 && [
      `${counted(front.length, "member")}, which nothing beats in every objective. Grey dots are other results of the sample. `,
      pairs.length > 1 && "Each chart shows all members, by two of the objectives.",
    ]);
    const axes = objectives.map((_, at) => front.map((each) => scoreOf(each, at))).map((values) => front.length && valueAxis(values, suitsLog(values)));
    for (const [across, up, id] of pairs) {
      const isInside = (point) => [across, up].every((at) => Math.abs(axes[at].share(scoreOf(point, at)) - 0.5) <= 0.5);
      if (!front.length) drawNothing(id);
      else drawChart(id, `The front: ${objectives[up].name} against ${objectives[across].name}`, axes[across], axes[up], (x, y) => {
        const place = (point) => [x(scoreOf(point, across)), y(scoreOf(point, up))];
        const steps = pairs.length === 1 && front.toReversed().map(place).map(([px, py], at) => (at ? `H${px}V${py}` : `M${px} ${py}`));
        return [steps && svg("path", { class: "steps", d: steps.join("") }), this.#dots(id, { others: others.filter(isInside), members: front }, place)];
      });
    }
  }

  // Gives the parameters, the most important first.
  #drawImportances(objective) {
    const [points, parameters] = [this.#data.sample?.points ?? [], this.#parameters];
    show("importance");
    if (points.length < LEAST_RESULTS || !parameters.length) {
      show("importance-note", `This needs ${LEAST_RESULTS} results whose parameters differ.`);
      return parameters;
    }
    const { shares, explained } = (this.#importances[objective] ??= importances(parameters, points.map((each) => scoreOf(each, objective))));
    const ranked = parameters.map((each, at) => ({ ...each, share: shares[at] })).sort((one, other) => other.share - one.share);
    const bar = ({ name, share }) =>
      html("li", {}, html("code", { title: name }, name), html("progress", { value: share, "aria-label": name }), html("span", {}, `${Math.round(100 * share)}%`));
    const rest = ranked.slice(BARS);
    const bars = [...ranked.slice(0, BARS), ...(rest.length ? [{ name: counted(rest.length, "other"), share: rest.reduce((sum, each) => sum + each.share, 0) }] : [])];
    show("importance", explained >= LEAST_EXPLAINED && bars.map(bar));
    show(
      "importance-note",
      `Permutation importance: how much worse a random forest predicts the rank in ${this.#data.subject.objectives[objective].name} when a parameter is shuffled. `,
      `It was fitted to the sample's ${counted(points.length, "result")}, and explains ${percent(Math.max(0, explained))} of the variance in those held out`,
      explained < LEAST_EXPLAINED ? ", which is too little to rank the parameters. " : ". ",
      "It speaks of where the search has looked, and parameters that move together share their credit.",
      parameters.leftOut.length ? ` It leaves out ${parameters.leftOut.slice(0, BARS).join(", ")}, whose values seldom recur.` : "",
    );
    return ranked;
  }

  #drawParameter(objective, ranked) {
    const { sample, subject } = this.#data;
    const all = sample?.points ?? [];
    const [began] = extent(all.map((each) => each.time));
    const parameters = [...ranked, { name: "(seconds since the first result)", values: all.map((each) => each.time - began) }];
    const name = offer("parameter", parameters.map((each) => [each.name, each.name]), parameters[0].name);
    const parameter = parameters.find((each) => each.name === name);
    const has = (_, at) => parameter.values[at] !== undefined;
    const [points, values] = [all.filter(has), parameter.values.filter(has)];
    const scores = points.map((each) => scoreOf(each, objective));
    byId("scale").hidden = Boolean(parameter.isChoice) || !values.length || values.some((value) => value <= 0);
    show("parameter-title", `${subject.objectives[objective].name} against`);
    show("parameter-note", sample && [
      points.length < all.length && `${count(points.length)} of the ${count(all.length)} results have this parameter. `,
      points.length > 0 && "The orange line shows medians. ",
      describeSample(sample),
    ]);
    if (!points.length) return drawNothing("against");
    const isLog = !byId("scale").hidden && offer("scale", [[false, "Linear"], [true, "Log"]], suitsLog(values)) === "true";
    const { axis, places, trend } = parameter.isChoice ? strips(values, scores, byId("against").clientWidth) : cloud(values, scores, isLog);
    drawChart("against", `${counted(points.length, "result")} against ${name}`, axis, valueAxis(scores, suitsLog(scores)), (x, y) => {
      const [dots, marks] = this.#dots("against", { results: points }, (_, at) => [x(places[at]), y(scores[at])]);
      const lines = trend.map((line) => `M${line.map(([place, score]) => `${x(place)} ${y(score)}`).join("L")}`);
      return [dots, svg("path", { class: "trend", d: lines.join("") }), marks];
    });
  }

  #drawPair() {
    const pair = this.#pair();
    for (const input of byId("compare-card").querySelectorAll("input:not(:focus)")) {
      input.value = pair[input.dataset.pick]?.id ?? "";
      input.removeAttribute("aria-invalid");
    }
    const groups = [
      (point) => this.#figures(point),
      ({ structure }) => (structure === undefined ? [["structure", "not in this page; see evoring get"]] : leavesOf(structure)),
      ({ metrics = {} }) => (Object.keys(metrics).length ? leavesOf(metrics, "metrics") : []),
      ({ cost }) => (cost ? leavesOf({ cost }) : []),
      ({ notes = {} }) => (Object.keys(notes).length ? leavesOf(notes, "notes") : []),
    ];
    const rows = groups.flatMap((read) => {
      const sides = pair.map((point) => new Map(point ? read(point) : []));
      return distinct(sides.flatMap((side) => [...side.keys()])).map((name) => [name, ...sides.map((side) => side.get(name) ?? "–")]);
    });
    const row = ([name, ...texts]) => [name, name, ...texts.map((text) => html("span", { class: texts[0] === texts[1] ? "quiet" : "differs" }, clipped(text, 400)))];
    show("compare", table({ Name: "quiet", A: "", B: "" }, rows.slice(0, COMPARED_ROWS).map(row)));
    show("compare-note", `Click a dot or a cell to make it ${PICKS[this.#nextPick]}, or type an id. What differs is bold.`,
      rows.length > COMPARED_ROWS && ` ${count(rows.length - COMPARED_ROWS)} more rows are left out.`);
  }
}

function describeSample({ points, listed, drawn, files, unread, unasked, time }) {
  return [
    drawn < listed ? `The sample is ${count(drawn)} rows, drawn at random from ${counted(files, "file")} spread over about ${count(listed)} rows of history. `
      : `The sample is all ${counted(drawn, "row")} of history that were found. `,
    time && `It was taken at ${moment(time)}, and lacks what came later. `,
    points.length < drawn && `Leaving out checks and what failed, was pruned or is infeasible gives ${counted(points.length, "result")}. `,
    unasked > 0 && `${counted(unasked, "peer")} went unasked; evoring report asks all. `,
    unread > 0 && `${count(unread)} of the files and peers could not be read.`,
  ];
}

// A numeric parameter, with the medians of bins that hold equally many results, or of each value if it has few.
function cloud(values, scores, isLog) {
  const [ranks, hasFew] = [ranksOf(values), distinct(values).length <= TREND_BINS];
  const bins = Map.groupBy(values.keys(), (at) => (hasFew ? values[at] : Math.floor(TREND_BINS * ranks[at])));
  const line = [...bins.values()].map((rows) => [values, scores].map((column) => median(rows.map((at) => column[at]))));
  return { axis: valueAxis(values, isLog), places: values, trend: [line.sort(([one], [other]) => one - other)] };
}

// A choice, with a strip for each of its commonest options.
function strips(values, scores, widthPx) {
  const common = [...Map.groupBy(values, String)].sort(([, one], [, other]) => other.length - one.length).map(([name]) => name);
  const named = common.slice(0, OPTIONS_SHOWN).sort();
  const labels = common.length > named.length ? [...named, "(others)"] : named;
  const strip = values.map((value) => (named.includes(value) ? named.indexOf(value) : named.length));
  const room = Math.floor(((widthPx - 110) / labels.length - 10) / CHARACTER_PX);
  const middles = labels.map((_, at) => median(scores.filter((_, row) => strip[row] === at)));
  const random = seededRandom();
  return {
    axis: { ticks: [...labels.keys()], label: (at) => clipped(labels[at], room), share: between(-0.5, labels.length - 0.5) },
    places: strip.map((at) => at + 0.6 * (random() - 0.5)),
    trend: middles.map((middle, at) => [[at - 0.4, middle], [at + 0.4, middle]]),
  };
}
