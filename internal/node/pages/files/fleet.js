// Shows what "tidewater status --fleet --json" prints, anew every few seconds.

import { badge, byId, bytes, cause, clock, count, element, fill, lanes, link, plural, seconds, showFigures, showState, showTable, tone, watch } from "./common.js";
import { plotLag, plotLate, spark } from "./charts.js";
import { showLate } from "./late.js";
import { showTree } from "./tree.js";

const depotsShown = 12;
const matchesShown = 100;
const problemsShown = 6;
const zonesShown = 8;

let report = { nodes: [] };
let listAll = false;

const ofRole = (role) => report.nodes.filter((n) => n.role === role);

const zoneOf = (node) => node.reported?.zone;

const stateOf = (node) => (node.never_heard ? "never reported" : node.state);

function since({ silent_seconds }) {
  if (silent_seconds === undefined) return "";
  return `no word for ${seconds(Math.max(1, Math.round(silent_seconds)))}, since ${clock(Date.now() - 1000 * silent_seconds, "short")}`;
}

// why says in a few words what is wrong with a depot. The full advice is at the top of the page.
function why(depot, application) {
  const { state, reported, problems = [] } = depot;
  if (depot.never_heard) return "no report is on record";
  if (state === "duplicate") return `runs at ${reported.processes.map((p) => p.address).join(" and ")}`;
  return since(depot) || (state !== "waiting" && application && cause(application)) || problems[0];
}

// depotRows has one row for each application in trouble, or else for the slowest. Its figures are that application's.
function depotRows(depot) {
  const { detail, reported } = depot;
  const all = detail?.progress ?? [];
  const troubled = depot.state === "waiting" ? [] : all.filter(cause);
  const slowest = all.find((p) => p.name || !(p.lag_seconds > (detail.lag_seconds ?? 0))); // not one that only replays
  return (troubled.length ? troubled : [slowest]).map((application, i) => [
    link(depot),
    i ? "" : badge(stateOf(depot)),
    detail && (application ? application.name ?? "no name" : "none"),
    !detail ? "" : !application ? seconds(detail.lag_seconds) : application.next_index ? seconds(application.lag_seconds) : "unknown",
    application?.next_index && count(application.lag_commands),
    !i && reported?.recent_lag_seconds ? spark(reported.recent_lag_seconds) : "",
    why(depot, application),
  ]);
}

const wanted = () => byId("search").value.trim().toLowerCase();

function isWanted(depot) {
  const text = wanted();
  return depot.name.toLowerCase().includes(text) || zoneOf(depot)?.toLowerCase() === text || stateOf(depot).startsWith(text);
}

function showDepots() {
  const matches = ofRole("receiver").filter(isWanted);
  // The worst few of every state show, so that a silent region does not push the others off the page.
  const states = [...Map.groupBy(matches, stateOf).values()];
  const room = (same) => ((same[0].state === "ready" || same[0].never_heard) && states.length > 1 ? 3 : Math.max(5, depotsShown / Math.max(1, states.length - 1)));
  const shown = listAll ? matches : wanted() ? matches.slice(0, matchesShown) : states.flatMap((same) => same.slice(0, room(same)));
  showTable("depots", ["depot", "state", "application", "behind by", "commands behind", "last 5 min", "why"], shown.flatMap(depotRows),
    report.fleet ? "none" : "No core has told of the depots.");
  const hidden = matches.length - shown.length;
  fill(byId("more"), ...(hidden ? [`${plural(hidden, "more depot")}. Type a name, a zone or a state to find them, or `, element("button", "list all")] : []),
    ...(listAll ? [element("button", "list fewer")] : []));
}

function showCores() {
  showTable("cores", ["core", "state", "newest command", "log", "disk free"], ofRole("core").map((core) => {
    const disk = core.detail?.agreement;
    return [link(core), badge(core.state), ...(disk ? [count(core.last_index), bytes(disk.disk_used_bytes), bytes(disk.disk_free_bytes)] : [since(core), "", ""])];
  }));
}

function draw() {
  const { history = [], sample_seconds = 10 } = report.fleet ?? {};
  plotLag(byId("worst"), history, sample_seconds);
  plotLate(byId("late"), history, sample_seconds);
  showTree(report.nodes, Number(byId("lane").value), new Set(wanted() ? ofRole("receiver").filter(isWanted) : []));
}

function showSummary() {
  const { cluster, leader, cores, voting, problems, warnings = [], last_index, fleet } = report;
  const troubled = ofRole("receiver").filter((n) => tone(n.state) !== "good");
  const tones = report.nodes.map((n) => tone(n.state));
  const [state, colour] =
    !report.nodes.some((n) => n.detail) ? ["no core answers", "bad"] :
    !leader || 2 * voting <= cores ? ["nothing commits", "bad"] :
    problems.length ? ["needs attention", tones.includes("bad") ? "bad" : "warn"] :
    !fleet?.expected ? ["no depot has reported", "warn"] :
    warnings.length ? ["little room", "warn"] : ["all is well", "good"];
  const more = problems.length - problemsShown;
  showState(state, colour, [...problems.slice(0, problemsShown), ...(more > 0 ? [`And ${more} more, which "tidewater status --fleet" lists.`] : [])], warnings);
  fill(byId("about"), `cluster ${cluster}`);
  fill(byId("time"), `as of ${new Date().toLocaleTimeString("en-GB")}`);
  showFigures({
    "depots on time": fleet ? `${count(fleet.expected - troubled.length)} of ${count(fleet.expected)}` : "unknown",
    ...Object.fromEntries([...Map.groupBy(troubled, stateOf)].map(([name, same]) => [name, count(same.length)])),
    ...Object.fromEntries([...Map.groupBy(ofRole("receiver").filter(zoneOf), zoneOf)].slice(0, zonesShown).map(([zone, all]) =>
      [`on time in ${zone}`, `${count(all.filter((n) => tone(n.state) === "good").length)} of ${count(all.length)}`])),
    "late in the last hour": fleet ? count(fleet.late?.length) : "unknown",
    "cores voting": `${voting} of ${cores}`,
    "leader": leader || "none",
    "newest command": last_index ? count(last_index) : "none",
  });
}

function showMatches() {
  showDepots();
  showLate(report, isWanted);
  draw();
}

byId("search").addEventListener("input", () => {
  listAll = false;
  showMatches();
});
byId("more").addEventListener("click", ({ target }) => {
  if (target.matches("button")) listAll = !listAll;
  showDepots();
});
byId("lane").append(...Array.from({ length: lanes }, (_, lane) => new Option(`tree ${lane + 1} of ${lanes}`, lane)));
byId("lane").addEventListener("change", draw);
addEventListener("resize", draw);

watch("fleet.json", 3000, (answer) => {
  report = answer;
  showSummary();
  showCores();
  showMatches();
});
