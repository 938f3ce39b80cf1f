// The charts of the fleet's page.

import { clock, count, fill, seconds, shape } from "./common.js";

const promiseSeconds = 2;

const known = (sample) => sample?.reporting || sample?.late;

// curve joins points, and marks the first of each run, which is its newest. A null leaves a gap.
function curve(points, colour = "") {
  const runs = [];
  points.forEach((point, i) => point && (points[i - 1] ? runs.at(-1).push(point) : runs.push([point])));
  return shape("g", { class: colour }, ...runs.flatMap((run) => [
    shape("polyline", { class: "curve", points: run.join(" ") }),
    shape("circle", { class: "curve", cx: run[0][0], cy: run[0][1], r: 1.5 }),
  ]));
}

// spark draws samples, the newest first, as a small line that ends on the right.
export function spark(samples) {
  const most = Math.max(...samples);
  const step = 85 / Math.max(1, samples.length - 1);
  return shape("svg", { class: "spark", viewBox: "0 0 90 20" }, curve(samples.map((v, i) => [87 - i * step, 18 - (15 * v) / most]), "warn"));
}

// plot draws a value of each sample, the newest first, against labelled levels. height maps a value to 0..1.
// A time with no report has no point, and is shaded. One that lacks some depots is shaded more lightly.
function plot(svg, { history, value, stepSeconds, levels, height, rows, describe, limit, colour }) {
  const full = svg.clientWidth;
  const [left, right, top, bottom] = [74, full - 4, 10, 10 + rows];
  const steps = Math.max(history.length - 1, 300 / stepSeconds);
  const x = (i) => right - (Math.min(Math.max(i, 0), steps) * (right - left)) / steps;
  const y = (at) => bottom - rows * height(at);
  const level = (at, kind) => shape("line", { class: kind, x1: left, x2: right, y1: y(at), y2: y(at) });
  const label = (atX, atY, anchor, text) => shape("text", { class: "axis", x: atX, y: atY, "text-anchor": anchor }, text);
  const ago = (i) => (i ? `${seconds(Math.round(i) * stepSeconds)} ago` : "now");
  const column = (sample, i) => {
    const [kind, words] =
      !known(sample) ? ["lost", "no report"] :
      sample.unheard ? ["partial", `${describe(sample)}; no report from ${count(sample.unheard)}`] : ["", describe(sample)];
    const when = sample?.late ? ` (${clock(sample.from)})` : "";
    return shape("rect", { class: `hover ${kind}`, ...(sample?.late && { "data-from": sample.from }), x: x(i + 0.5), y: top, width: x(i - 0.5) - x(i + 0.5), height: rows },
      shape("title", {}, `${ago(i)}: ${words}${when}`));
  };
  svg.setAttribute("viewBox", `0 0 ${full} ${bottom + 24}`);
  fill(svg,
    ...Array.from({ length: steps + 1 }, (_, i) => column(history[i], i)),
    ...levels.flatMap(([at, text]) => [level(at, "grid"), label(left - 6, y(at), "end", text)]),
    ...(limit ? [level(limit, "limit")] : []),
    ...[[steps, "start"], [steps / 2, "middle"], [0, "end"]].map(([i, anchor]) => label(x(i), bottom + 14, anchor, ago(i))),
    curve(history.map((sample, i) => (known(sample) ? [x(i), y(value(sample))] : null)), colour),
  );
}

// plotLag has a logarithmic scale, so that a depot that is hours behind does not hide a bad minute.
export function plotLag(svg, history, stepSeconds) {
  const value = (sample) => sample.worst_lag_seconds;
  const worst = Math.max(10, ...history.map(value));
  const marks = [1, 10, 60, 600, 3600, 6 * 3600, 86400, 30 * 86400];
  const most = marks.find((mark) => mark >= worst) ?? worst;
  plot(svg, {
    history, value, stepSeconds, rows: 130, limit: promiseSeconds,
    levels: marks.filter((mark) => mark <= most).map((mark) => [mark, seconds(mark)]),
    height: (lag) => Math.log(Math.max(lag, 0.3) / 0.3) / Math.log(most / 0.3),
    describe: (sample) => `${seconds(value(sample))} ${sample.worst ?? ""}`.trim(),
  });
}

export function plotLate(svg, history, stepSeconds) {
  const value = (sample) => sample.late;
  const most = Math.max(1, ...history.map(value));
  plot(svg, {
    history, value, stepSeconds, rows: 45, colour: "warn",
    levels: [[0, "0"], [most, `${count(most)} late`]],
    height: (late) => late / most,
    describe: (sample) => `${count(sample.late)} late`,
  });
}
