// The offline page. All that it shows is in the file.

const report = parseExactly(byId("report").textContent);
const [[best], winner] = [report.best, report.winner];
document.title = `${report.problem} · evoring`;
show("problem", report.problem);
show(
  "headline",
  `${counted(report.evaluations, "evaluation")}, of which ${count(report.failures)} failed. `,
  winner && [`The winner's ${report.subject.objectives[0].name} is `, html("b", {}, significant(winner.mean)), ` ± ${winner.standard_error.toPrecision(2)}, from ${counted(winner.repeats, "fresh repeat")}. `],
  best && [`The best ${report.subject.objectives[0].name} is `, html("b", {}, significant(best.fitness)), report.is_noisy ? ", a single draw." : "."],
);
const madeAt = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "long", hourCycle: "h23" }).format(1000 * report.time);
show("source", `A report of run ${report.run_id}, made on ${madeAt}. The run had ${report.is_finished ? "" : "not "}finished.`);
show("obstacles", report.notes.map((note) => html("li", { class: "notice degraded" }, withCode(note))));
new Explorer().update({ ...report, best: winner ? report.winning[0] : best });
