// Asking the peer.

const TIMEOUT_MS = 6000;
const viewingKey = new URLSearchParams(location.search).get("key");
let clockOffsetS = 0; // the peer's clock less the browser's

const peerNow = () => Date.now() / 1000 + clockOffsetS;
const sleep = (ms) => new Promise((slept) => setTimeout(slept, ms));

// What it throws has a `status` if the peer answered.
async function ask(path, timeoutMs = TIMEOUT_MS) {
  const options = { headers: { Authorization: `Bearer ${viewingKey}` }, signal: AbortSignal.timeout(timeoutMs) };
  const response = await fetch(`v1/${path}`, options).catch((error) => {
    throw new Error(error.name === "TimeoutError" ? `no answer within ${timeoutMs / 1000} s` : "no connection");
  });
  if (!response.ok) throw Object.assign(new Error((await response.json()).message), { status: response.status });
  clockOffsetS = (Date.parse(response.headers.get("Date")) + 500 - Date.now()) / 1000 || 0;
  return response;
}

const read = async (path, timeoutMs) => (await ask(path, timeoutMs)).json();

// For answers that hold structures, whose integers may have more digits than a double keeps.
async function readExactly(path, timeoutMs) {
  const keepDigits = (name, value, { source }) =>
    typeof value === "number" && !Number.isSafeInteger(value) && /^-?\d+$/.test(source) ? JSON.rawJSON(source) : value;
  return JSON.parse(await (await ask(path, timeoutMs)).text(), keepDigits);
}

// The last answer to one question, and whether it is still current.
class Reading {
  value = null;
  time = null;
  error = null;
  #asked = { at: -Infinity, version: null };

  // Asks again if the last try failed, is older than `maxAgeMs`, or was made for another `version`.
  async refresh(question, maxAgeMs = 0, version = null) {
    if (!this.error && version === this.#asked.version && performance.now() - this.#asked.at < maxAgeMs) return;
    this.#asked = { at: performance.now(), version };
    try {
      this.set(await question());
    } catch (error) {
      this.error = error;
    }
  }

  set(value) {
    Object.assign(this, { value, time: peerNow(), error: null });
  }
}
