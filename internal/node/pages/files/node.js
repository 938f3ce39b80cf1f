// Shows one node's status, anew every second.

import { byId, bytes, cause, count, fill, lanes, round, seconds, shape, showFigures, showState, showTable, tone, watch } from "./common.js";

const statusURL = "tidewater.v1.StatusService/Status?connect=v1&encoding=json&message=%7B%7D";

// Turns a name that ends in its unit, and a value, into words and a quantity.
function measure(name = "", value = 0) {
  const formats = { _bytes_per_second: (v) => `${bytes(v)}/s`, _bytes: bytes, _seconds: seconds, "": round };
  const unit = Object.keys(formats).find((suffix) => name.endsWith(suffix));
  return [name.slice(0, name.length - unit.length).replaceAll("_", " "), formats[unit](value)];
}

let before; // the status that was shown last, and when

function figuresOf(status) {
  const now = performance.now();
  const [old, elapsedSeconds] = [before?.status, (now - before?.at) / 1000];
  before = { status, at: now };
  const rate = (pick) => (old ? Math.max(0, (pick(status) ?? 0) - (pick(old) ?? 0)) / elapsedSeconds : 0);
  const figures = {
    "behind by": seconds(status.lagSeconds),
    "newest command": count(status.lastIndex),
    "commands a second": round(rate((s) => s.lastIndex)),
    "receiving": `${bytes(rate((s) => s.counters.wireBytesIn))}/s`,
    "sending": `${bytes(rate((s) => s.counters.wireBytesOut))}/s`,
  };
  if (status.agreement) {
    figures["leader"] = status.agreement.leader ?? "none";
    figures["log"] = bytes(status.agreement.diskUsedBytes);
    figures["disk free"] = bytes(status.agreement.diskFreeBytes);
  }
  return figures;
}

function showApplications(progress, waiting) {
  showTable("applications", ["subscription", "connected", "applied up to", "commands behind", "behind by", "why"], progress.map((p) => [
    p.name ?? `no name (${p.holder ?? "embedded"})`,
    p.subscribers > 1 ? `${p.subscribers} times` : p.subscribers ? "yes" : "no",
    ...(p.nextIndex ? [count(BigInt(p.nextIndex) - 1n), count(p.lagCommands), seconds(p.lagSeconds)] : ["unknown", "", ""]),
    cause(waiting && p.cause === "line" ? { ...p, cause: "cores" } : p) || "on time",
  ]), "No application reads from this node.");
}

// Draws those who feed the node on its left, and those it feeds on its
// right. A line's width is its share of the stream.
function showFlow(name, neighbors, share) {
  const sources = neighbors.filter((n) => n.lanesIn);
  const sinks = neighbors.filter((n) => n.lanesOut);
  const rowHeight = 30;
  const height = rowHeight * Math.max(2, sources.length, sinks.length);
  const middle = height / 2;
  const rowOf = (i, list) => middle + rowHeight * (i - (list.length - 1) / 2);
  const arrow = (x1, y1, x2, y2, width) => [
    shape("path", { class: "link", "stroke-width": width, d: `M${x1} ${y1} C${x1 + 45} ${y1} ${x2 - 45} ${y2} ${x2} ${y2}` }),
    shape("path", { class: "head", d: `M${x2} ${y2 - 6} l9 6 l-9 6z` }),
  ];
  byId("flow").setAttribute("viewBox", `0 0 600 ${height}`);
  fill(byId("flow"),
    shape("text", { class: "self", x: 300, y: middle, "text-anchor": "middle" }, name),
    ...sources.flatMap((n, i) => [
      shape("text", { x: 125, y: rowOf(i, sources), "text-anchor": "end" }, n.name),
      ...arrow(133, rowOf(i, sources), 230, middle, 1 + 5 * share(n.lanesIn)),
    ]),
    ...sinks.flatMap((n, i) => [
      ...arrow(360, middle, 458, rowOf(i, sinks), 1 + 5 * share(n.lanesOut)),
      shape("text", { x: 475, y: rowOf(i, sinks) }, n.name),
    ]),
  );
}

function show({ status }) {
  const { name, agreement, state, advice = [], progress = [], warnings = [], neighbors = [], readings = [], decisions = [] } = status;
  fill(byId("name"), name);
  fill(byId("about"), [
    `${agreement?.leading ? "leading " : ""}${status.role} of ${status.cluster}`,
    status.address,
    ...(status.zone ? [`zone ${status.zone}`] : []),
    `version ${status.version}`,
    `certificate until ${status.certificateExpiry.slice(0, 10)}`,
  ].join(" · "));
  showState(state, tone(state), [...advice, ...warnings]);
  showFigures(figuresOf(status));
  showApplications(progress, status.waitingFor);
  const share = (list = []) => list.length / lanes;
  const percent = (list) => (list ? `${Math.round(100 * share(list))}%` : "–");
  showFlow(name, neighbors, share);
  showTable("neighbors", ["name", "round trip", "stream from it", "stream to it", "not yet confirmed"],
    neighbors.toSorted((a, b) => share(b.lanesIn) - share(a.lanesIn) || share(b.lanesOut) - share(a.lanesOut)).map((n) => [n.name, seconds(n.roundTripSeconds), percent(n.lanesIn), percent(n.lanesOut), bytes(n.queuedBytes)]));
  byId("cores").parentElement.hidden = !agreement;
  showTable("cores", ["name", "address", "link"], (agreement?.cores ?? []).map((core) => {
    const link = core.connected ? seconds(core.roundTripSeconds) : core.error ?? "down";
    return [core.name, core.address, core.name === name ? "this core" : link];
  }));
  showTable("readings", ["setting", "value", "follows from", "measured"],
    readings.map((r) => [...measure(r.name, r.value), ...measure(r.basis, r.basisValue)]));
  showTable("decisions", ["time", "decision"],
    decisions.toReversed().map((d) => [new Date(d.time).toLocaleTimeString("en-GB"), d.text]));
}

byId("back").hidden = !location.pathname.startsWith("/node/");
watch(statusURL, 1000, show);
