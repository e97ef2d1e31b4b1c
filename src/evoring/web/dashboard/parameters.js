// Structures as columns. A parameter has a value for each result, which is undefined where that structure lacks it.
// It is numeric, or else a choice, whose values are labels.

const MOST_PARAMETERS = 2500;
const MOST_OPTIONS = 100; // text with more values than this is a name, and no choice, unless its values recur

const isTable = (value) => value !== null && typeof value === "object" && !Array.isArray(value) && !JSON.isRawJSON(value);
const distinct = (values) => [...new Set(values)].filter((value) => value !== undefined);
const joined = (path, key) => (path ? `${path}.${key}` : String(key));
const asNumber = (value) => (typeof value === "number" ? value : JSON.isRawJSON(value) && isFinite(value.rawJSON) ? Number(value.rawJSON) : undefined);

function optionOf(value) {
  if (value === undefined) return value;
  if (asNumber(value) !== undefined) return "a number";
  if (JSON.isRawJSON(value)) return value.rawJSON; // no double holds it
  if (isTable(value)) return `{${Object.keys(value).sort().join(", ")}}`;
  return Array.isArray(value) ? "a list" : ["null", "true", "false", ""].includes(value) ? `"${value}"` : String(value);
}

// Whether the first column's value tells the second's.
function determines(causes, effects) {
  const seen = new Map(causes.map((cause, at) => [cause, effects[at]]));
  return causes.every((cause, at) => seen.get(cause) === effects[at]);
}

function* columnsOf(path, values) {
  const [name, options, numbers] = [path || "structure", values.map(optionOf), values.map(asNumber)];
  const keys = new Set();
  for (const each of values) if (isTable(each)) Object.keys(each).forEach((key) => keys.add(key));
  const field = (key) => values.map((each) => (isTable(each) && Object.hasOwn(each, key) ? each[key] : undefined));
  const fields = [...keys].slice(0, MOST_PARAMETERS);
  const levels = distinct(options).length;
  // Options that are tables mostly have a field that names them, and one choice must not count twice.
  const isName = levels > Math.max(MOST_OPTIONS, options.filter((each) => each !== undefined).length / 2);
  if (isName) yield { name, isName };
  const isChoice = levels > 1 && !isName && !fields.some((key) => determines(field(key).map(optionOf), options) && distinct(field(key).map(optionOf)).length > 1);
  if (isChoice) yield { name, values: options, isChoice };
  if (distinct(numbers).length > 1) yield { name: isChoice ? `${name} (number)` : name, values: numbers };
  for (const key of fields) yield* columnsOf(joined(path, key), field(key));
  const lists = values.filter(Array.isArray);
  if (!lists.length) return;
  const ofLists = (read) => values.map((each) => (Array.isArray(each) ? read(each) : undefined));
  const [shortest, longest] = extent(lists.map((each) => each.length));
  yield* columnsOf(joined(path, "length"), ofLists((each) => each.length));
  const isSet = (list) => list.every((item) => typeof item === "string") && new Set(list).size === list.length;
  if (shortest < longest && lists.every(isSet)) {
    for (const item of distinct(lists.flat())) yield* columnsOf(`${name} has ${item}`, ofLists((each) => each.includes(item)));
  } else for (let at = 0; at < longest; at++) yield* columnsOf(joined(path, at), ofLists((each) => each[at]));
}

function parametersOf(points, hidden = []) {
  const columns = columnsOf("", points.map((each) => each.structure));
  const { kept = [], leftOut = [] } = Object.groupBy(columns.filter(({ name }) => !hidden.includes(name)).take(MOST_PARAMETERS), (each) => (each.isName ? "leftOut" : "kept"));
  return Object.assign(kept, { leftOut: leftOut.map((each) => each.name) });
}

// If that brings the middle of the values nearer to the middle of the axis.
function suitsLog(values) {
  const sorted = values.toSorted((one, other) => one - other);
  const [low, middle, high] = [sorted[0], sorted[sorted.length >> 1], sorted.at(-1)];
  const offCentre = (scale) => Math.abs(between(scale(low), scale(high))(scale(middle)) - 0.5);
  return low > 0 && high / low > 30 && offCentre(Math.log) < offCentre(Number);
}

// One structure's leaves, as pairs of a path and its text.
function leavesOf(value, path = "") {
  const hasParts = isTable(value) || (Array.isArray(value) && !value.every((item) => typeof item === "string"));
  const parts = hasParts ? Object.entries(value) : [];
  if (parts.length) return parts.flatMap(([key, part]) => leavesOf(part, joined(path, key)));
  return [[path || "structure", typeof value === "string" ? value : value?.length ? value.join(", ") : JSON.stringify(value)]];
}
