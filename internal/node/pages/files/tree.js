// Draws one lane's tree, or the branch of it that the reader has chosen.

import { about, badge, byId, count, element, fill, link, shape, styled, tone } from "./common.js";

const rowHeight = 26;
const branchesShown = 24;

const troubled = (node) => tone(node.state) !== "good";

const feederOf = (node, lane) => node.detail?.neighbors?.find((f) => f.lanes_in?.includes(lane))?.name ?? node.reported?.last_fed_by?.[lane];

// forest returns the whole tree, and its branches by name. Depots with no way from a core hang under a box of their own.
function forest(nodes, lane) {
  const depots = nodes.filter((n) => n.role !== "core" && !n.never_heard).sort((a, b) => a.name.localeCompare(b.name));
  const fed = Map.groupBy(depots, (n) => feederOf(n, lane));
  const byName = new Map();
  const join = (node, children) => {
    const sum = (pick) => children.reduce((total, child) => total + pick(child), 0);
    const branch = { node, children, leaves: sum((c) => c.leaves) || 1, below: sum((c) => c.below + (c.node.role === "receiver")), trouble: sum((c) => c.trouble + (c.node.role === "receiver" && troubled(c.node))) };
    for (const child of children) child.parent = branch;
    byName.set(node.name, branch);
    return branch;
  };
  const grow = (node) => {
    byName.set(node.name, null); // so that a ring of feeders ends
    return join(node, growAll(fed.get(node.name) ?? []));
  };
  const growAll = (list) => list.flatMap((n) => (byName.has(n.name) ? [] : [grow(n)]));
  const roots = growAll(nodes.filter((n) => n.role === "core" && fed.has(n.name)));
  const names = new Set(depots.map((n) => n.name));
  const unfed = [...growAll(depots.filter((n) => !names.has(feederOf(n, lane)))), ...growAll(depots)];
  if (unfed.length) roots.push(join({ name: "no known feeder", state: "unknown" }, unfed));
  return [join({ name: "all cores", state: "ready" }, roots), byName];
}

// boxes draws each node as wide as all that it feeds, under its feeder.
function boxes(trees, width, found) {
  const unit = width / trees.reduce((sum, tree) => sum + tree.leaves, 0);
  const all = [];
  const place = (branches, x, y) => {
    for (const { node, children, leaves, below } of branches) {
      const w = leaves * unit;
      const colour = node.role === "core" && !troubled(node) ? "core" : tone(node.state);
      // A depot in trouble, or one that was searched for, stays visible among thousands, and is drawn on top.
      const shown = Math.max(w - Math.min(1, w / 4), troubled(node) ? 3 : 0, found.has(node) ? 6 : 0);
      const parts = [shape("rect", { class: `box ${colour}${found.has(node) ? " found" : ""}`, "data-name": node.name, x: Math.min(x, width - shown), y, width: shown, height: rowHeight - 2 },
        shape("title", {}, `${node.name}: ${node.state}, and ${count(below)} below it`))];
      if (w > 7.5 * node.name.length) parts.push(shape("text", { class: `label ${colour}`, x: x + w / 2, y: y + rowHeight / 2, "text-anchor": "middle" }, node.name));
      all.push({ onTop: troubled(node) + 2 * found.has(node), bottom: y + rowHeight, parts });
      place(children, x, y + rowHeight);
      x += w;
    }
  };
  place(trees, 0, 0);
  return all.sort((a, b) => a.onTop - b.onTop);
}

let chosen;
let redraw = () => {};

export function showTree(nodes, lane, found) {
  redraw = () => showTree(nodes, lane, found);
  const [whole, byName] = forest(nodes, lane);
  const top = byName.get(chosen) ?? whole;
  const svg = byId("tree");
  const drawn = boxes(top === whole ? whole.children : [top], svg.clientWidth, found);
  svg.setAttribute("viewBox", `0 0 ${svg.clientWidth} ${Math.max(1, ...drawn.map((box) => box.bottom))}`);
  fill(svg, ...drawn.flatMap((box) => box.parts));

  const button = ({ node }) => about(node.name, element("button", node.name));
  const path = (branch) => (branch.parent ? [...path(branch.parent), " › ", button(branch)] : [button(branch)]);
  const page = ({ node }) => (node.address ? [" · ", link(node, "its page")] : []);
  const match = found.size === 1 && byName.get([...found][0].name);
  const end = top === whole ? match : top;
  fill(byId("path"), ...(end ? [...path(end), ...page(end)] : []));
  const weight = (branch) => branch.trouble + troubled(branch.node);
  const hidden = top.children.length - branchesShown;
  fill(byId("branches"), ...top.children.toSorted((a, b) => weight(b) - weight(a)).slice(0, branchesShown).map((branch) => element("li",
    button(branch), " ", troubled(branch.node) ? badge(branch.node.state) : "",
    styled("note", ` ${count(branch.below)} below it${branch.trouble ? `, ${count(branch.trouble)} in trouble` : ""}`, ...page(branch)),
  )), ...(hidden > 0 ? [element("li", styled("note", `and ${count(hidden)} more`))] : []));
}

byId("tree").closest("section").addEventListener("click", ({ target }) => {
  if (!target.dataset.name || target.matches("a")) return;
  chosen = target.dataset.name;
  redraw();
});
