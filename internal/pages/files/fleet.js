// Shows what "tidewater status --fleet --json" prints, anew every few seconds.

import { badge, byId, bytes, cause, count, element, plural, seconds, showFigures, showState, showTable, tone, watch } from "./common.js";
import { plotLag, plotLate, plotTree, spark } from "./charts.js";

const depotsShown = 12;
const matchesShown = 100;
const problemsShown = 6;

let report = { nodes: [] };

const ofRole = (role) => report.nodes.filter((n) => n.role === role);

// why says in a few words what is wrong with a depot. The full advice is at the top of the page.
function why({ state, detail, reported, problems = [] }, worst) {
  if (state === "silent") return reported ? `last report ${seconds(Math.round(reported.age_seconds))} ago` : "no core holds a report from it";
  if (state === "duplicate") return `runs at ${reported.processes.map((p) => p.address).join(" and ")}`;
  return detail?.waiting_for || (worst && cause(worst)) || problems[0];
}

function depotRow(depot) {
  const { name, state, detail, reported } = depot;
  const worst = detail?.progress?.[0];
  const unknown = !detail || (worst && !worst.next_index);
  return [
    name,
    badge(state),
    unknown ? "unknown" : seconds(detail.lag_seconds),
    unknown || !worst ? "" : count(worst.lag_commands),
    reported?.recent_lag_seconds && spark(reported.recent_lag_seconds),
    detail && (worst ? worst.name ?? "no name" : "none"),
    why(depot, worst),
  ];
}

function showDepots() {
  const wanted = byId("search").value.trim().toLowerCase();
  const matches = ofRole("receiver").filter((n) => n.name.toLowerCase().includes(wanted) || n.state === wanted);
  // The worst few of every state show, so that a silent region does not push the others off the page.
  const states = [...Map.groupBy(matches, (n) => n.state).values()];
  const room = (same) => (same[0].state === "ready" && states.length > 1 ? 3 : Math.max(5, depotsShown / Math.max(1, states.length - 1)));
  const shown = wanted ? matches.slice(0, matchesShown) : states.flatMap((same) => same.slice(0, room(same)));
  showTable("depots", ["depot", "state", "behind by", "commands behind", "last 5 min", "application", "why"], shown.map(depotRow),
    report.fleet ? "none" : "No core has told of the depots.");
  const hidden = matches.length - shown.length;
  byId("more").textContent = hidden ? `${plural(hidden, "more depot")}. Type a name or a state to find them.` : "";
}

function showCores() {
  showTable("cores", ["core", "state", "newest command", "log", "disk free"], ofRole("core").map(({ name, state, last_index, detail }) => [
    name, badge(state), ...(detail ? [count(last_index), bytes(detail.agreement.disk_used_bytes), bytes(detail.agreement.disk_free_bytes)] : ["", "", ""]),
  ]));
}

function showTree() {
  const depots = ofRole("receiver").filter((n) => n.detail);
  const lanes = [...new Set(depots.flatMap((n) => n.detail.neighbors ?? []).flatMap((f) => f.lanes_in ?? []))].sort((a, b) => a - b);
  const choice = byId("lane");
  if (choice.options.length !== lanes.length) {
    choice.replaceChildren(...lanes.map((lane, i) => Object.assign(element("option", `tree ${i + 1} of ${lanes.length}`), { value: lane })));
  }
  choice.hidden = !lanes.length;
  const outside = depots.length - plotTree(byId("tree"), report.nodes, Number(choice.value));
  byId("unfed").textContent = outside ? `Not drawn: ${plural(outside, "depot")} with no known way from a core in this tree.` : "";
}

function showSummary() {
  const { cluster, leader, cores, voting, problems, last_index, fleet } = report;
  const troubled = ofRole("receiver").filter((n) => tone(n.state) !== "good");
  const tones = report.nodes.map((n) => tone(n.state));
  const [state, colour] =
    !report.nodes.some((n) => n.detail) ? ["no core answers", "bad"] :
    !leader || 2 * voting <= cores ? ["nothing commits", "bad"] :
    problems.length ? ["needs attention", tones.includes("bad") ? "bad" : "warn"] : ["all is well", "good"];
  const more = problems.length - problemsShown;
  showState(state, colour, [...problems.slice(0, problemsShown), ...(more > 0 ? [`And ${more} more, which "tidewater status --fleet" lists.`] : [])]);
  document.title = `${state} · Tidewater`;
  byId("name").textContent = "The fleet";
  byId("about").textContent = `cluster ${cluster} · as of ${new Date().toLocaleTimeString("en-GB")}`;
  showFigures({
    "depots on time": fleet ? `${count(fleet.expected - troubled.length)} of ${count(fleet.expected)}` : "unknown",
    ...Object.fromEntries([...Map.groupBy(troubled, (n) => n.state)].map(([name, same]) => [name, count(same.length)])),
    "cores voting": `${voting} of ${cores}`,
    "leader": leader || "none",
    "newest command": last_index ? count(last_index) : "none",
  });
}

byId("search").addEventListener("input", showDepots);
byId("lane").addEventListener("change", showTree);

watch("fleet.json", 3000, (answer) => {
  report = answer;
  showSummary();
  showDepots();
  showCores();
  const { history = [], sample_seconds = 10 } = report.fleet ?? {};
  plotLag(byId("worst"), history, sample_seconds);
  plotLate(byId("late"), history, sample_seconds);
  showTree();
});
