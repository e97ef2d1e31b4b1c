// Numbers, times and structures as text.

const wholeNumbers = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const count = (value) => wholeNumbers.format(value);
const counted = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;
const amount = (value) => (Math.abs(value) < 100 ? significant(value, 3) : count(value));
const percent = (share) => (share > 0 && share < 0.01 ? "under 1%" : `${Math.floor(100 * share + 1e-9)}%`); // 100 * 0.29 is below 29

function significant(value, digits = 6) {
  const rounded = Number(value.toPrecision(digits));
  const size = Math.abs(rounded);
  return size !== 0 && (size < 1e-3 || size >= 1e7) ? rounded.toExponential() : String(rounded);
}

// Every digit, as `evoring top` has it. Leaders may differ only in the last.
const exactly = (value) => significant(value, 17);

const TIME_UNITS = [["d", 86400], ["h", 3600], ["min", 60], ["s", 1]];

function duration(seconds) {
  let rest = Math.max(0, Math.round(seconds));
  const largest = TIME_UNITS.findIndex(([, size]) => rest >= size);
  if (largest < 0) return "0 s";
  const parts = [];
  for (const [unit, size] of TIME_UNITS.slice(largest, largest + 2)) {
    if (rest >= size) parts.push(`${Math.floor(rest / size)} ${unit}`);
    rest %= size;
  }
  return parts.join(" ");
}

const [timeOfDay, dateAndTime] = [{}, { dateStyle: "medium" }].map(
  (style) => new Intl.DateTimeFormat(undefined, { ...style, timeStyle: "medium", hourCycle: "h23" }),
);
const ago = (time) => `${duration(peerNow() - time)} ago`;
const moment = (time) => (peerNow() - time < 12 * 3600 ? timeOfDay : dateAndTime).format(time * 1000);

// For JSON that holds structures, whose integers may have more digits than a double keeps. A reviver is slow.
function parseExactly(text) {
  const keepDigits = (name, value, { source }) =>
    typeof value === "number" && !Number.isSafeInteger(value) && /^-?\d+$/.test(source) ? JSON.rawJSON(source) : value;
  return JSON.parse(text, /[:,[\s]-?\d{16}/.test(text) ? keepDigits : undefined);
}

// One line for a structure. Long lists and strings are abridged, or they would push all the rest out of sight.
function brief(value, outermost = true) {
  if (JSON.isRawJSON(value)) return value.rawJSON;
  if (typeof value === "number") return Number.isInteger(value) ? String(value) : significant(value, 4);
  if (typeof value === "string") return !outermost && value.length > 16 ? `${value.slice(0, 8)}…` : value;
  if (value === null || typeof value !== "object") return String(value);
  if (Array.isArray(value)) {
    return !outermost && value.length > 6 ? `[${value.length} items]` : `[${value.map((item) => brief(item, false)).join(", ")}]`;
  }
  const fields = Object.entries(value).map(([name, field]) => `${name}: ${brief(field, false)}`).join(", ");
  return outermost ? fields : `{${fields}}`;
}
