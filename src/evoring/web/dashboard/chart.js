// A line chart over the run's elapsed time.

const MARGIN = { left: 58, right: 18, top: 10, bottom: 22 };
const TIME_STEPS_S = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10800, 21600, 43200, 86400];
const RATE_POINTS = 60;

function roundStep(least) {
  const power = 10 ** Math.floor(Math.log10(least));
  return [1, 2, 5, 10].map((factor) => factor * power).find((step) => step >= least) ?? least;
}

function valueTicks(low, high) {
  const step = roundStep(Math.max(high / 4 - low / 4, Math.abs(high) * 1e-5) || 1);
  const first = Math.floor(low / step);
  const steps = Math.min(6, Math.max(1, Math.ceil(high / step) - first));
  return Array.from({ length: steps + 1 }, (_, index) => (first + index) * step);
}

function timeTicks(end, most) {
  const step = TIME_STEPS_S.find((each) => each >= end / most) ?? roundStep(end / most / 86400) * 86400;
  return Array.from({ length: Math.floor(end / step) + 1 }, (_, index) => index * step);
}

function drawChart(node, points, { stepped = false, fromZero = false, label }) {
  const { width, height } = node.getBoundingClientRect();
  if (points.length < 2) {
    node.replaceChildren(svg("text", { x: width / 2, y: height / 2, "text-anchor": "middle" }, "Nothing to draw yet"));
    return;
  }
  const values = points.map(([, value]) => value);
  const ticks = valueTicks(fromZero ? 0 : Math.min(...values), Math.max(...values));
  const end = Math.max(1, points.at(-1)[0]);
  const [right, floor] = [width - MARGIN.right, height - MARGIN.bottom];
  const x = (time) => MARGIN.left + (time / end) * (right - MARGIN.left);
  const y = (value) => floor - ((value - ticks[0]) / (ticks.at(-1) - ticks[0])) * (floor - MARGIN.top);
  const [[x0, y0], ...rest] = points.map(([time, value]) => [x(time), y(value)]);
  const curve = `M${x0} ${y0}${rest.map(([px, py]) => (stepped ? `H${px}V${py}` : `L${px} ${py}`)).join("")}`;
  node.replaceChildren(
    ...ticks.flatMap((tick) => [
      svg("line", { x1: MARGIN.left, x2: right, y1: y(tick), y2: y(tick) }),
      svg("text", { x: MARGIN.left - 8, y: y(tick) + 4, "text-anchor": "end" }, label(tick)),
    ]),
    ...timeTicks(end, Math.max(2, width / 110)).map((time) =>
      svg("text", { x: x(time), y: height - 4, "text-anchor": "middle" }, duration(time)),
    ),
    svg("path", { class: "area", d: `${curve}V${floor}H${x0}z` }),
    svg("path", { class: "curve", d: curve }),
    svg("circle", { cx: rest.at(-1)[0], cy: rest.at(-1)[1], r: 3.5 }),
  );
}

// Counts travel with the token and so arrive in lumps. Each rate spans several samples, to even them out.
function rates(history) {
  const span = Math.max(Math.min(10, Math.floor(history.length / 3)), Math.ceil(history.length / RATE_POINTS));
  return history.slice(span).flatMap((sample, index) => {
    const minutes = (sample.elapsed_s - history[index].elapsed_s) / 60;
    const evaluations = Math.max(0, sample.evaluations - history[index].evaluations);
    return minutes > 0 ? [[sample.elapsed_s, evaluations / minutes]] : [];
  });
}
