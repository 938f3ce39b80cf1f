// Lists the depots that were late in the last hour: when, by how much, and why.

import { byId, causes, clock, element, fill, link, plural, seconds, shape, showTable } from "./common.js";

const depotsShown = 12;
const hourMs = 3600e3;

let listAll = false;
// moment is the start of the sample that the reader has chosen in a chart, if any.
let moment;
let redraw = () => {};

// strip shows where in the hour a spell lies.
function strip({ from, until, ongoing }, now) {
  const [width, least] = [240, 2];
  const x = (time) => Math.max(0, Math.round(width * (1 - (now - Date.parse(time)) / hourMs)));
  return shape("svg", { class: "strip", viewBox: `0 0 ${width} 12` },
    shape("rect", { class: ongoing ? "bad" : "warn", x: Math.min(x(from), width - least), width: Math.max(least, x(until) - x(from)), height: 12 }));
}

export function showLate(report, isWanted) {
  redraw = () => showLate(report, isWanted);
  const { late, history, sample_seconds } = report.fleet ?? {};
  const sampleMs = 1000 * sample_seconds;
  const nodes = new Map(report.nodes.map((n) => [n.name, n]));
  const atMoment = (spell) => !moment || (Date.parse(spell.from) < moment + sampleMs && Date.parse(spell.until) >= moment);
  const depots = (late ?? [])
    .map(({ name, spells }) => ({ node: nodes.get(name) ?? { name, state: "retired" }, spells: spells.filter(atMoment) }))
    .filter(({ node, spells }) => spells.length && isWanted(node));
  if (byId("order").value === "latest") depots.sort((a, b) => Date.parse(b.spells[0].from) - Date.parse(a.spells[0].from));
  const shown = listAll ? depots : depots.slice(0, depotsShown);
  const rows = shown.flatMap(({ node, spells }) => spells.map((spell) => [
    link(node),
    seconds(spell.worst_lag_seconds),
    clock(spell.from),
    spell.ongoing ? "now" : clock(spell.until),
    strip(spell, Date.parse(history[0].from) + sampleMs),
    causes[spell.cause] ?? spell.cause,
  ]));
  const none = !report.fleet ? "No core has told of the depots." : late?.length ? "None of these was late." : "No depot was late.";
  showTable("spells", ["depot", "late by", "from", "until", "in the hour", "why"], rows, none);
  const hidden = depots.length - shown.length;
  fill(byId("more-spells"),
    ...(hidden ? [`${plural(hidden, "more depot")}: `, element("button", "list all")] : []),
    ...(shown.length > depotsShown ? [element("button", "list fewer")] : []));
  fill(byId("moment"), ...(moment ? [`${plural(depots.length, "depot")} at ${clock(moment)} · `, element("button", "show the whole hour")] : []));
}

byId("order").addEventListener("change", () => redraw());

document.addEventListener("click", ({ target }) => {
  if (target.matches("#more-spells button")) {
    listAll = !listAll;
  } else if (target.matches("#moment button")) {
    moment = undefined;
  } else if (target.matches("[data-from]")) {
    moment = Date.parse(target.dataset.from);
    byId("order").scrollIntoView({ block: "nearest" });
  } else {
    return;
  }
  redraw();
});
