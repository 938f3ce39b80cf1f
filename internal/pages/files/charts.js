// The drawings of the fleet's page.

import { count, seconds, shape, tone } from "./common.js";

const promiseSeconds = 2;

// curve joins points, and marks the first, which is the newest.
const curve = (points, colour = "") => shape("g", { class: colour },
  shape("polyline", { class: "curve", points: points.join(" ") }),
  ...points.slice(0, 1).map(([cx, cy]) => shape("circle", { class: "curve", cx, cy, r: 1.5 })));

// spark draws samples, the newest first, as a small line that ends on the right.
export function spark(samples) {
  const most = Math.max(...samples);
  const step = 85 / Math.max(1, samples.length - 1);
  return shape("svg", { class: "spark", viewBox: "0 0 90 20" }, curve(samples.map((v, i) => [87 - i * step, 18 - (15 * v) / most]), "warn"));
}

// plot draws values, the newest first, against labelled levels. height maps a value to 0..1.
function plot(svg, { values, stepSeconds, levels, height, rows, describe, limit, colour }) {
  const [left, right, top, bottom] = [62, 590, 10, 10 + rows];
  const steps = Math.max(values.length - 1, 300 / stepSeconds);
  const x = (i) => right - (i * (right - left)) / steps;
  const y = (value) => bottom - rows * height(value);
  const level = (value, kind) => shape("line", { class: kind, x1: left, x2: right, y1: y(value), y2: y(value) });
  const label = (atX, atY, anchor, text) => shape("text", { class: "axis", x: atX, y: atY, "text-anchor": anchor }, text);
  const ago = (i) => (i ? `${seconds(Math.round(i) * stepSeconds)} ago` : "now");
  const width = x(0) - x(1);
  svg.setAttribute("viewBox", `0 0 600 ${bottom + 24}`);
  svg.replaceChildren(
    ...levels.flatMap(([value, text]) => [level(value, "grid"), label(left - 6, y(value), "end", text)]),
    ...(limit ? [level(limit, "limit")] : []),
    ...[[steps, "start"], [steps / 2, "middle"], [0, "end"]].map(([i, anchor]) => label(x(i), bottom + 14, anchor, ago(i))),
    curve(values.map((value, i) => [x(i), y(value)]), colour),
    ...values.map((_, i) => shape("rect", { class: "hover", x: x(i) - width / 2, y: top, width, height: rows }, shape("title", {}, `${ago(i)}: ${describe(i)}`))),
  );
}

// plotLag has a logarithmic scale, so that a depot that is hours behind does not hide a bad minute.
export function plotLag(svg, history, stepSeconds) {
  const values = history.map((sample) => sample.worst_lag_seconds);
  const marks = [1, 10, 60, 600, 3600, 6 * 3600, 86400, 30 * 86400];
  const most = marks.find((mark) => mark >= Math.max(10, ...values)) ?? Math.max(...values);
  plot(svg, {
    values, stepSeconds, rows: 130, limit: promiseSeconds,
    levels: marks.filter((mark) => mark <= most).map((mark) => [mark, seconds(mark)]),
    height: (value) => Math.log(Math.max(value, 0.3) / 0.3) / Math.log(most / 0.3),
    describe: (i) => `${seconds(values[i])} ${history[i].worst ?? ""}`,
  });
}

export function plotLate(svg, history, stepSeconds) {
  const values = history.map((sample) => sample.late);
  const most = Math.max(1, ...values);
  plot(svg, {
    values, stepSeconds, rows: 45, colour: "warn",
    levels: [[0, "0"], [most, `${count(most)} late`]],
    height: (value) => value / most,
    describe: (i) => `${count(values[i])} late`,
  });
}

// plotTree draws each node as a box, as wide as all that it feeds, under its feeder.
// It returns how many depots are in the tree. One in a ring of feeders is never reached.
export function plotTree(svg, nodes, lane) {
  const fed = Map.groupBy(nodes.filter((n) => n.role !== "core"), (n) => n.detail?.neighbors?.find((f) => f.lanes_in?.includes(lane))?.name);
  const grow = (node) => {
    const children = (fed.get(node.name) ?? []).toSorted((a, b) => a.name.localeCompare(b.name)).map(grow);
    return { node, children, leaves: children.reduce((sum, child) => sum + child.leaves, 0) || 1, size: children.reduce((sum, child) => sum + child.size, 1) };
  };
  const roots = nodes.filter((n) => n.role === "core" && fed.has(n.name)).map(grow);
  const [width, row] = [1200, 24];
  const unit = width / roots.reduce((sum, root) => sum + root.leaves, 0);
  const boxes = [];
  let depths = 0;
  const place = (trees, x, depth) => {
    for (const { node, children, leaves, size } of trees) {
      const [w, y] = [leaves * unit, depth * row];
      const colour = node.role === "core" && tone(node.state) === "good" ? "core" : tone(node.state);
      // A depot in trouble stays visible among thousands, and is drawn on top.
      const troubled = colour === "warn" || colour === "bad";
      const parts = [shape("rect", { class: `box ${colour}`, x, y, width: Math.max(w - Math.min(1, w / 4), troubled ? 3 : 0), height: row - 2 },
        shape("title", {}, `${node.name}: ${node.state}, and ${count(size - 1)} below it`))];
      if (w > 7 * node.name.length) parts.push(shape("text", { class: `label ${colour}`, x: x + w / 2, y: y + row / 2, "text-anchor": "middle" }, node.name));
      boxes.push({ troubled, parts });
      depths = Math.max(depths, depth + 1);
      place(children, x, depth + 1);
      x += w;
    }
  };
  place(roots, 0, 0);
  svg.setAttribute("viewBox", `0 0 ${width} ${Math.max(1, depths * row)}`);
  svg.replaceChildren(...boxes.sort((a, b) => a.troubled - b.troubled).flatMap((box) => box.parts));
  return boxes.length - roots.length;
}
