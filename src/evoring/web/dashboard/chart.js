// Charts. An axis is its ticks, their labels, and `share`, which places a value between 0 and 1.

const MARGIN = { right: 22, top: 10, bottom: 22 };
const CHARACTER_PX = 7;
const TIME_STEPS_S = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10800, 21600, 43200, 86400];
const LOG_FROM_RATIO = 1000;

function roundStep(least) {
  const power = 10 ** Math.floor(Math.log10(least));
  return [1, 2, 5, 10].map((factor) => factor * power).find((step) => step >= least) ?? least;
}

function multiples(step, first, last) {
  return Array.from({ length: Math.max(0, last - first) + 1 }, (_, index) => (first + index) * step);
}

function roundTicks(low, high, leastStep = 0) {
  const step = roundStep(Math.max(high / 4 - low / 4, Math.abs(high) * 1e-11, leastStep) || 1);
  const first = Math.floor(low / step);
  return multiples(step, first, Math.max(first + 1, Math.ceil(high / step)));
}

// Halved, since the distance between two doubles may not be one.
const between = (low, high) => (value) => (value / 2 - low / 2) / (high / 2 - low / 2);

const extent = (values) => values.reduce(([low, high], value) => [Math.min(low, value), Math.max(high, value)], [Infinity, -Infinity]);

function valueAxis(values, isLog) {
  const [low, high] = extent(values);
  if (low > 0 && (isLog ?? high / low > LOG_FROM_RATIO)) {
    const powers = roundTicks(Math.log10(low), Math.log10(high), 1);
    const share = between(powers[0], powers.at(-1));
    const ticks = powers.map((power) => 10 ** power).filter((tick) => tick > 0 && tick < Infinity);
    return { ticks, label: (tick) => significant(tick, 1), share: (value) => share(Math.log10(value)) };
  }
  const round = roundTicks(low, high, low === high ? Math.abs(high) / 100 : 0);
  const ticks = round.map((tick) => Math.max(-Number.MAX_VALUE, Math.min(Number.MAX_VALUE, tick)));
  const label = (tick) => (Number.isInteger(tick) && Math.abs(tick) < 1e9 ? count(tick) : significant(tick, 13));
  return { ticks, label, share: between(ticks[0], ticks.at(-1)) };
}

function timeAxis(start, end, most) {
  const span = Math.max(1, end - start);
  const step = TIME_STEPS_S.find((each) => each >= span / most) ?? roundStep(span / most / 86400) * 86400;
  const share = between(start, start + span);
  if (span < end / 3) {
    const ticks = multiples(step, 0, Math.floor(span / step)).map((back) => start + span - back);
    return { ticks, label: (tick) => `−${duration(start + span - tick)}`, share };
  }
  return { ticks: multiples(step, Math.ceil(start / step), Math.floor((start + span) / step)), label: duration, share };
}

// `marks` gets the functions that turn values into pixels, and the lower edge.
function drawChart(id, description, across, up, marks) {
  const { width, height } = byId(id).getBoundingClientRect();
  const widest = (axis) => CHARACTER_PX * Math.max(...axis.ticks.map((tick) => axis.label(tick).length));
  const [left, right, floor] = [Math.max(52, widest(up) + 14), width - MARGIN.right, height - MARGIN.bottom];
  const x = (value) => (left + across.share(value) * (right - left)).toFixed(1);
  const y = (value) => (floor - up.share(value) * (floor - MARGIN.top)).toFixed(1);
  const every = Math.ceil(((widest(across) + 10) * across.ticks.length) / Math.max(1, right - left));
  const anchor = (tick) => (width - x(tick) < widest(across) / 2 + 4 ? "end" : "middle");
  byId(id).setAttribute("aria-label", description);
  show(
    id,
    svg("g", {}, up.ticks.map((tick) => [
      svg("line", { x1: left, x2: right, y1: y(tick), y2: y(tick) }),
      svg("text", { x: left - 8, y: y(tick), dy: 4, "text-anchor": "end" }, up.label(tick)),
    ])),
    svg("g", {}, across.ticks.filter((_, index) => index % every === 0).map((tick) =>
      svg("text", { x: x(tick), y: height - 4, "text-anchor": anchor(tick) }, across.label(tick)),
    )),
    marks(x, y, floor),
  );
}

function drawNothing(id, text = "Nothing to draw yet") {
  byId(id).setAttribute("aria-label", text);
  show(id, svg("text", { x: "50%", y: "50%", "text-anchor": "middle" }, text));
}

// Points are [elapsed seconds, value]. A stepped curve holds each value until the next.
function drawCurve(id, points, [start, end], { stepped = false, fromZero = false }) {
  const before = stepped && points.findLast(([time]) => time < start);
  const shown = [...(before ? [[start, before[1]]] : []), ...points.filter(([time]) => time >= start)];
  if (shown.length < 2) return drawNothing(id);
  const values = shown.map(([, value]) => value);
  const across = timeAxis(start, end, Math.max(2, byId(id).clientWidth / 110));
  const description = `From ${significant(values[0])} to ${significant(values.at(-1))} in ${duration(end - start)}`;
  drawChart(id, description, across, valueAxis(fromZero ? [0, ...values] : values), (x, y, floor) => {
    const [[x0, y0], ...rest] = shown.map(([time, value]) => [x(time), y(value)]);
    const curve = `M${x0} ${y0}${rest.map(([px, py]) => (stepped ? `H${px}V${py}` : `L${px} ${py}`)).join("")}`;
    return [
      svg("path", { class: "area", d: `${curve}V${floor}H${x0}z` }),
      svg("path", { class: "curve", d: curve }),
      svg("circle", { cx: rest.at(-1)[0], cy: rest.at(-1)[1], r: 3.5 }),
    ];
  });
}
