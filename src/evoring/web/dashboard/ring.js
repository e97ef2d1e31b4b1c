// The ring: a mark for each peer, clockwise from the top. Trouble shows in a mark's shape as well as its colour.

const RADIUS = 192;
const DOTS_UP_TO = 48;
const RECENT_S = 600;
const STATES = {
  up: { label: "up", reach: [-13, 13] },
  done: { label: "done", reach: [-13, 13] },
  retired: { label: "retired", reach: [-4, 4] },
  recovered: { label: "just recovered", reach: [-26, 13] },
  lost: { label: "just lost its state", reach: [-36, 13] },
  down: { label: "down", reach: [-13, 29] },
};

function stateOf(member, now) {
  if (member.retired) return "retired";
  if (!member.up) return "down";
  if (member.done) return "done";
  return member.outcome in STATES && now - member.started < RECENT_S ? member.outcome : "up";
}

class RingView {
  constructor(node, legend) {
    Object.assign(this, { node, legend, members: [], pointed: null, centre: svg("g", {}) });
    node.addEventListener("pointermove", (event) => this.point(event));
    node.addEventListener("pointerleave", () => this.describe(null));
  }

  draw(members, status, now) {
    Object.assign(this, { members, status, now });
    const groups = Object.fromEntries(Object.keys(STATES).map((state) => [state, []]));
    members.forEach((member, index) => {
      const state = stateOf(member, now);
      groups[state].push(this.mark(member, index, state));
    });
    // Later states are drawn on top, so one dead peer shows among thousands.
    const marks = Object.values(groups).flat();
    this.node.replaceChildren(svg("circle", { class: "track", r: RADIUS }), ...marks, ...this.token(), this.centre);
    const shown = Object.entries(groups).filter(([, group]) => group.length);
    this.legend.replaceChildren(
      ...shown.map(([state, group]) => html("li", { class: state }, `${count(group.length)} ${STATES[state].label}`)),
      html("li", { class: "token" }, "token"),
    );
    this.describe(this.pointed);
  }

  at(index, radius) {
    const angle = (2 * Math.PI * index) / this.members.length;
    return [radius * Math.sin(angle), -radius * Math.cos(angle)];
  }

  mark(member, index, state) {
    const pitch = (2 * Math.PI * RADIUS) / this.members.length;
    if (this.members.length <= DOTS_UP_TO) {
      const [[cx, cy], [x, y]] = [this.at(index, RADIUS), this.at(index, RADIUS + 32)];
      const dot = svg("circle", { cx, cy, r: Math.min(pitch * 0.33, 13) });
      return svg("g", { class: `peer ${state}` }, dot, svg("text", { class: "id", x, y }, member.id));
    }
    const [inner, outer] = STATES[state].reach;
    const [[x1, y1], [x2, y2]] = [this.at(index, RADIUS + inner), this.at(index, RADIUS + outer)];
    const width = Math.max(pitch * 0.7, outer - inner > 26 ? 2.2 : 0.5);
    return svg("line", { class: `peer ${state}`, x1, y1, x2, y2, "stroke-width": width });
  }

  token() {
    const index = this.members.findIndex((member) => member.id === this.status.token.last_holder);
    if (index < 0 || this.status.state !== "running") return [];
    const transform = `rotate(${(360 * index) / this.members.length}) translate(0 ${22 - RADIUS})`;
    return [svg("path", { class: "token", d: "M0 0l9 25l-9-7l-9 7z", transform })];
  }

  point(event) {
    const { x, y } = new DOMPoint(event.clientX, event.clientY).matrixTransform(this.node.getScreenCTM().inverse());
    const peers = this.members.length;
    const index = Math.round((Math.atan2(x, -y) / (2 * Math.PI) + 1) * peers) % peers;
    this.describe(Math.abs(Math.hypot(x, y) - RADIUS) < 50 ? index : null);
  }

  describe(index) {
    if (!this.members.length) return;
    this.pointed = index;
    const [headline, ...lines] = index === null ? this.summary() : this.details(this.members[index]);
    this.centre.replaceChildren(
      svg("text", { class: "headline", y: -28 }, headline),
      ...lines.map((line, row) => svg("text", { y: 10 + 21 * row }, line)),
    );
  }

  summary() {
    const { up, peers, token, state } = this.status;
    const lines = [`${count(up)} of ${count(peers)}`, "peers are up"];
    if (state !== "running") return lines;
    if (token.last_seen === null) return [...lines, "no token seen yet"];
    const seen = `token at peer ${token.last_holder}, ${duration(this.now - token.last_seen)} ago`;
    return [...lines, seen, `generation ${count(token.generation)}, ${count(token.hops)} hops`];
  }

  details(member) {
    return [
      `peer ${member.id}`,
      `${STATES[stateOf(member, this.now)].label}, at ${member.address ?? "no known address"}`,
      `${count(member.evaluations)} evaluations, ${count(member.missing_copies)} copies missing`,
      member.outcome ? `last start: ${member.outcome}, ${duration(this.now - member.started)} ago` : "",
    ];
  }
}
