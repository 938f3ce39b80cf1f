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

// joinOutages makes one entry of the depots that waited for the cores at the same time.
function joinOutages(depots) {
  const isOutage = (spell) => spell.cause === "waiting";
  const waits = depots.flatMap(({ node, spells }) => spells.filter(isOutage).map((spell) => ({ node, spell })));
  const outages = [];
  for (const { node, spell } of waits.sort((a, b) => Date.parse(a.spell.from) - Date.parse(b.spell.from))) {
    if (!outages.length || Date.parse(spell.from) > Date.parse(outages.at(-1).whole.until)) {
      outages.push({ names: new Set(), parts: [], whole: { ...spell } });
    }
    const { names, parts, whole } = outages.at(-1);
    names.add(node.name);
    parts.push(spell);
    if (Date.parse(spell.until) > Date.parse(whole.until)) whole.until = spell.until;
    whole.worst_lag_seconds = Math.max(whole.worst_lag_seconds, spell.worst_lag_seconds);
    whole.ongoing ||= spell.ongoing;
  }
  const shared = outages.filter(({ names }) => names.size > depotsShown).reverse();
  const joined = new Set(shared.flatMap(({ parts }) => parts));
  return [
    ...shared.map(({ names, whole }) => ({ node: { name: plural(names.size, "depot") }, spells: [whole] })),
    ...depots.map(({ node, spells }) => ({ node, spells: spells.filter((spell) => !joined.has(spell)) })).filter(({ spells }) => spells.length),
  ];
}

// columnNear returns the chart's column with late depots that a click meant, if any. A column is about a pixel wide.
function columnNear({ target, clientX }) {
  const reach = 16;
  if (target.matches("[data-from]")) return target;
  const distance = (column) => Math.abs(column.getBoundingClientRect().x - clientX);
  const columns = [...(target.closest("svg")?.querySelectorAll("[data-from]") ?? [])];
  return columns.filter((column) => distance(column) <= reach).sort((a, b) => distance(a) - distance(b))[0];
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
  const entries = joinOutages(depots);
  const shown = listAll ? entries : entries.slice(0, depotsShown);
  const rows = shown.flatMap(({ node, spells }) => spells.map((spell) => [
    link(node),
    seconds(spell.worst_lag_seconds),
    clock(spell.from),
    spell.ongoing ? "now" : clock(spell.until),
    strip(spell, Date.parse(history[0].from) + sampleMs),
    [causes[spell.cause] ?? spell.cause, spell.worker].filter(Boolean).join(": "),
  ]));
  const none = !report.fleet ? "No core has told of the depots." : late?.length ? "None of these was late." : "No depot was late.";
  showTable("spells", ["depot", "late by", "from", "until", "in the hour", "why"], rows, none);
  const hidden = entries.length - shown.length;
  fill(byId("more-spells"),
    ...(hidden ? [`${plural(hidden, "more depot")}: `, element("button", "list all")] : []),
    ...(shown.length > depotsShown ? [element("button", "list fewer")] : []));
  fill(byId("moment"), ...(moment ? [`${plural(depots.length, "depot")} at ${clock(moment)} · `, element("button", "show the whole hour")] : []));
}

byId("order").addEventListener("change", () => redraw());

document.addEventListener("click", (click) => {
  const [target, column] = [click.target, columnNear(click)];
  if (target.matches("#more-spells button")) {
    listAll = !listAll;
  } else if (target.matches("#moment button")) {
    moment = undefined;
  } else if (column) {
    moment = Date.parse(column.dataset.from);
    byId("order").scrollIntoView({ block: "nearest" });
  } else {
    return;
  }
  redraw();
});
