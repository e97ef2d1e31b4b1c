// Failed evaluations, by cause.

function describeCause({ error, count: times, peers, time, traceback, id, structure, varied }) {
  const worstFirst = Object.keys(peers).sort((a, b) => peers[b] - peers[a]);
  const summary = [html("b", {}, `${count(times)} × `), html("code", {}, error), varied ? " (or a similar message) " : " ", html("span", { class: "quiet" }, `on ${counted(worstFirst.length, "peer")}, last ${ago(time)}`)];
  return html(
    "details",
    { "data-key": error.replace(/[\da-fx.+-]*\d[\da-fx.+-]*/g, "") }, // a cause is named by its last error, whose numbers change
    html("summary", {}, summary),
    html("p", {}, "Peers, those with most first: ", peerLinks(worstFirst), "."),
    traceback && preformatted(traceback),
    structure !== null && [quiet("The last structure that failed so, ", html("code", {}, id), ":"), preformatted(JSON.stringify(structure, null, 2))],
  );
}

function showFailures({ value, time, error }, status) {
  if (!status.failures && !status.failure_causes.length) return show("failures", quiet("None has failed."));
  const latest = status.failure_causes.map((cause) => html("p", {}, html("code", {}, cause.error), ` on peer ${cause.peer}, ${ago(cause.time)}`));
  const isBehind = value?.causes.reduce((sum, cause) => sum + cause.count, value.uncounted ?? 0) < status.failures;
  show(
    "failures",
    value ? value.causes.map(describeCause) : latest,
    error && quiet(value ? `These are the counts of ${moment(time)}: ` : "The counts cannot be read: ", error.message, "."),
    !error && isBehind && quiet(`These are the counts of ${moment(time)}.`),
    value?.unreachable.length > 0 && quiet("Not counted, as they cannot be asked: peers ", peerLinks(value.unreachable), "."),
    value?.uncounted > 0 && quiet(`The causes of ${value.uncounted.toLocaleString()} more could not be read.`),
  );
}
