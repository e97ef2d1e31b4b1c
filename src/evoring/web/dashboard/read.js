// Asking the peer.

const TIMEOUT_MS = 6000;
const CHECK_HOLDS_MS = 1000;
let viewingKey; // the run's, which the peer gives for the link's. It stays out of all that a later page here could read
let peersStart;
const linkKeys = new Map(); // for other members' dashboards, by address and start
let check = { at: -Infinity };
let peersPlace; // where the peer that served this page listens, which behind a tunnel is not the page's address
let shownRun; // the id of the run that the page shows. Only an overview may come from another
let clockOffsetS = 0; // the peer's clock less the browser's

const peerNow = () => Date.now() / 1000 + clockOffsetS;
const sleep = (ms) => new Promise((slept) => setTimeout(slept, ms));

function send(path, headers, timeoutMs) {
  return fetch(`v1/${path}`, { headers, signal: AbortSignal.timeout(timeoutMs) }).catch((error) => {
    check.at = -Infinity;
    const isGone = error.name !== "TimeoutError";
    throw Object.assign(new Error(isGone ? "no connection" : `no answer within ${timeoutMs / 1000} s`), { isGone });
  });
}

async function sign(text) {
  const bytes = (each) => new TextEncoder().encode(each);
  const key = await crypto.subtle.importKey("raw", bytes(viewingKey), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  const digest = new Uint8Array(await crypto.subtle.sign("HMAC", key, bytes(`evoring ${text}`)));
  return Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

// Any process may take the port of a peer that has stopped, and pass on another peer's answers. So the page talks only to
// one that has just shown to have the key, and to listen where the first did. Gives that peer's time.
async function checkThePeer() {
  viewingKey ??= await redeemTheLink();
  const challenge = crypto.randomUUID();
  const { place, time, proof, started } = (await (await send(`proof?challenge=${challenge}`, {}, TIMEOUT_MS)).json().catch(() => null)) ?? {};
  const wrong = (message) => Object.assign(new Error(message), { status: 401 });
  if (proof !== (await sign(`proof ${place} ${time} ${challenge}`))) throw wrong("it does not have this run's key");
  if (place !== (peersPlace ??= place)) throw wrong("it passes on the answers of another peer");
  if (started !== (peersStart ??= started)) renewTheLink(started).catch(() => {});
  return time;
}

async function redeemTheLink() {
  const key = new URLSearchParams(location.search).get("key");
  const response = await send("keys", { Authorization: `Bearer ${key}` }, TIMEOUT_MS);
  if (!response.ok) throw Object.assign(new Error((await response.json()).message), { status: response.status });
  return (await response.json()).viewing;
}

// The link's key has ended with the peer's last process, and a reload needs that of this one.
async function renewTheLink(started) {
  const { link } = await read("keys");
  history.replaceState(history.state, "", `?key=${link}${location.hash}`);
  peersStart = started;
}

// Gives the ring, with the `link_key` of each member's present process.
async function withLinkKeys(ring) {
  for (const member of ring.members.filter(({ http, started }) => http && started)) {
    const ms = Math.ceil(1000 * member.started);
    const text = `link ${member.http} ${ms}`;
    if (!linkKeys.has(text)) linkKeys.set(text, ms.toString(16).padStart(12, "0") + (await sign(text)).slice(0, 20));
    member.link_key = linkKeys.get(text);
  }
  return ring;
}

// The key itself is never sent. What this throws has a `status` if the peer answered.
async function ask(path, timeoutMs = TIMEOUT_MS) {
  if (Math.abs(Date.now() - check.at) > CHECK_HOLDS_MS) check = { at: Date.now(), passed: checkThePeer() };
  const time = await check.passed;
  const signature = await sign(`request ${peersPlace} ${time} /v1/${path}`);
  const response = await send(path, { Authorization: `Signed ${time} ${signature}` }, timeoutMs);
  if (!response.ok) throw Object.assign(new Error((await response.json()).message), { status: response.status });
  const run = decodeURIComponent(response.headers.get("Evoring-Run") ?? "");
  if (run && shownRun && run !== shownRun && !/^(overview|keys)/.test(path)) throw new Error("the run has been rescored");
  clockOffsetS = (Date.parse(response.headers.get("Date")) + 500 - Date.now()) / 1000 || 0;
  return response;
}

const read = async (path, timeoutMs) => (await ask(path, timeoutMs)).json();
const readExactly = async (path, timeoutMs) => parseExactly(await (await ask(path, timeoutMs)).text());

// The last answer to one question, and whether it is still current.
class Reading {
  value = null;
  time = null;
  error = null;
  version = null; // that the value was asked for
  #asked = { at: -Infinity, version: null };
  #settlements = 0;

  // Asks again if the last try failed, is older than `maxAgeMs`, or was made for another `version`.
  async refresh(question, maxAgeMs = 0, version = null) {
    if (!this.error && version === this.#asked.version && performance.now() - this.#asked.at < maxAgeMs) return;
    this.#asked = { at: performance.now(), version };
    const before = this.#settlements;
    try {
      const value = await question();
      if (before === this.#settlements) this.set(value, version);
    } catch (error) {
      if (before === this.#settlements) this.error = error;
    }
  }

  // For a value that came unasked. An answer that is still on its way may be older, and is dropped.
  settle(value, version) {
    this.#settlements++;
    this.#asked = { at: performance.now(), version };
    this.set(value, version);
  }

  set(value, version = this.version) {
    Object.assign(this, { value, version, time: peerNow(), error: null });
  }
}
