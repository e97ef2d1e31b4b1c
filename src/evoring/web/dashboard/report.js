// The offline page. All that it shows is in the file.

const report = parseExactly(byId("report").textContent);
const [best] = report.best;
document.title = `${report.problem} · evoring`;
show("problem", report.problem);
show(
  "headline",
  `${counted(report.evaluations, "evaluation")}, of which ${count(report.failures)} failed. `,
  best && [`The best ${report.subject.objectives[0].name} is `, html("b", {}, significant(best.fitness)), "."],
);
show("source", `A report of run ${report.run_id}`);
show("obstacles", report.notes.map((note) => html("li", { class: "notice degraded" }, withCode(note))));
new Explorer().update({ ...report, best });
