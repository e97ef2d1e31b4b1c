// The ring: a mark for each peer, clockwise from the top. Trouble shows in a mark's shape as well as its colour.

const RADIUS = 192;
const DOTS_UP_TO = 48;
const REACH = { joining: [-13, 0], draining: [0, 13], retired: [-4, 4], recovered: [-26, 13], lost: [-36, 13], down: [-13, 29], silent: [-13, 29] };
const STEPS = { ArrowRight: 1, ArrowDown: 1, ArrowLeft: -1, ArrowUp: -1, PageDown: 50, PageUp: -50 };

class RingView {
  #members = [];
  #status = null;
  #isLive = true;
  #pointed = null; // an id

  constructor(node) {
    const openPointed = () => this.#pointed !== null && (location.hash = `peer=${this.#pointed}`);
    node.addEventListener("pointermove", (event) => this.#point(this.#nearest(event)));
    node.addEventListener("pointerleave", () => this.#point(null));
    node.addEventListener("click", (event) => {
      this.#point(this.#nearest(event));
      openPointed();
    });
    node.addEventListener("keydown", (event) => {
      if (event.key === "Enter" || event.key === " ") openPointed();
      else if (event.key === "Escape") this.#point(null);
      else if (event.key in STEPS) this.#point(this.#index(this.#pointed) < 0 ? 0 : this.#index(this.#pointed) + STEPS[event.key]);
      else return;
      event.preventDefault();
      show("pointed", this.#text().join(", "));
    });
  }

  draw(members = this.#members, status = this.#status, isLive = this.#isLive) {
    [this.#members, this.#status, this.#isLive] = [members, status, isLive];
    const hasToken = isLive && status.state === "running";
    const indices = Map.groupBy(members.keys(), (index) => members[index].state);
    const states = Object.keys(STATES).filter((state) => indices.has(state));
    const [headline, ...lines] = this.#text();
    show(
      "ring",
      svg("circle", { class: "track", r: RADIUS }),
      // Later states are drawn on top, so one dead peer shows among thousands.
      svg("g", {}, states.map((state) => svg("g", { class: `peers ${state}` }, this.#marks(state, indices.get(state))))),
      svg("g", {}, hasToken && this.#arrow("token", status.token.last_holder, "M0-170l9 25l-9-7l-9 7z")),
      svg("g", {}, this.#arrow("cursor", this.#pointed, "M-18-210h36v36h-36zM0-210v-12")),
      svg("text", { class: "headline", y: -28 }, headline),
      lines.map((line, row) => svg("text", { y: 10 + 22 * row }, line)),
    );
    const entry = (state) => html("li", { class: state }, `${count(indices.get(state).length)} ${STATES[state]}`);
    show("legend", states.map(entry), hasToken && html("li", { class: "token" }, "token"));
  }

  #index(id) {
    return this.#members.findIndex((member) => member.id === id);
  }

  #at(index, radius) {
    const angle = (2 * Math.PI * index) / this.#members.length;
    return [(radius * Math.sin(angle)).toFixed(1), (-radius * Math.cos(angle)).toFixed(1)];
  }

  #marks(state, indices) {
    const pitch = (2 * Math.PI * RADIUS) / this.#members.length;
    if (this.#members.length <= DOTS_UP_TO) {
      return indices.map((index) => {
        const [[cx, cy], [x, y]] = [this.#at(index, RADIUS), this.#at(index, RADIUS + 32)];
        return [svg("circle", { cx, cy, r: Math.min(pitch * 0.33, 13) }), svg("text", { x, y }, this.#members[index].id)];
      });
    }
    const [inner, outer] = REACH[state] ?? [-13, 13];
    const d = indices.map((index) => `M${this.#at(index, RADIUS + inner)}L${this.#at(index, RADIUS + outer)}`).join("");
    return svg("path", { d, "stroke-width": Math.max(pitch * 0.7, state in REACH ? 2.2 : 0.8) });
  }

  #arrow(name, id, d) {
    const index = this.#index(id);
    return index >= 0 && svg("path", { class: name, d, transform: `rotate(${(360 * index) / this.#members.length})` });
  }

  #nearest({ clientX, clientY, currentTarget }) {
    const { x, y } = new DOMPoint(clientX, clientY).matrixTransform(currentTarget.getScreenCTM().inverse());
    return Math.abs(Math.hypot(x, y) - RADIUS) < 55 ? Math.round((Math.atan2(x, -y) / (2 * Math.PI)) * this.#members.length) : null;
  }

  #point(index) {
    const id = index === null ? null : (this.#members.at(index % this.#members.length)?.id ?? null);
    if (id === this.#pointed) return;
    this.#pointed = id;
    this.draw();
  }

  #text() {
    const member = this.#members[this.#index(this.#pointed)];
    if (member) return [`peer ${member.id}`, STATES[member.state], member.address ?? "", counted(member.evaluations, "evaluation")];
    if (!this.#status) return [];
    const { up, peers, token, state } = this.#status;
    if (state === "finished") return [count(peers), peers === 1 ? "peer at the finish" : "peers at the finish"];
    if (!this.#isLive) return [`${count(up)} of ${count(peers)}`, "peers were up at the last contact"];
    const seen = token.last_seen === null ? "no token seen yet" : `token at peer ${token.last_holder}, ${ago(token.last_seen)}`;
    return [`${count(up)} of ${count(peers)}`, "peers are up", state === "running" ? seen : ""];
  }
}
