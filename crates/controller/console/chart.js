// Draws branches on a time axis. Only the rows in view exist, so thousands cost no more than a
// screenful.

import { address } from "./api.js";
import { timeAxis } from "./axis.js";
import { bytes, html, svg } from "./dom.js";

const ROW_HEIGHT = 26;
const AXIS_HEIGHT = 28;
const NAMES_WIDTH_MAX = 330;
const SIZE_WIDTH = 66;
// A narrower chart leaves the sizes out.
const WIDE = 560;
const INDENT = 10;
const DEPTH_MAX = 4;
const LETTER_WIDTH = 7.5;
const MARGIN = 32;

// Each branch after its parent, with the row that it hangs from.
function arrange(branches) {
  const names = new Set(branches.map((branch) => branch.name));
  const children = Map.groupBy(branches, (branch) => (names.has(branch.parent) ? branch.parent : null));
  const take = (name, parentRow, depth) => {
    const own = children.get(name) ?? [];
    children.delete(name);
    const rows = own.map((branch) => ({ branch, parentRow, depth, start: Date.parse(branch.moment) }));
    // The latest fork comes first, so that no line to a parent crosses a sibling.
    return rows.sort((a, b) => a.start - b.start);
  };
  const rows = [];
  for (const top of [null, ...children.keys()]) {
    const pending = take(top, null, 0);
    while (pending.length > 0) {
      rows.push(pending.pop());
      pending.push(...take(rows.at(-1).branch.name, rows.length - 1, rows.at(-1).depth + 1));
    }
  }
  return rows;
}

// The names of forks often differ only at their ends.
const shortened = (name, length) =>
  name.length > length ? `${name.slice(0, length / 2)}…${name.slice(-Math.floor((length - 1) / 2))}` : name;

// `choose` is called with a branch, and with a time or null for its head.
export function branchChart(choose) {
  const drawing = svg("svg");
  const extent = html("div", {}, drawing);
  const element = html("div", { class: "chart", tabindex: 0, onscroll: () => draw() }, extent);
  let [rows, now, chosen, axis] = [[], 0, {}, null];

  const namesWidth = () => Math.min(NAMES_WIDTH_MAX, element.clientWidth * 0.42);
  const sizeWidth = () => (element.clientWidth > WIDE ? SIZE_WIDTH : 0);
  const yOf = (index) => AXIS_HEIGHT + (index + 0.5) * ROW_HEIGHT - element.scrollTop;

  function pick(event, { branch, start }) {
    const time = Math.round(axis.timeAt(event.clientX - element.getBoundingClientRect().left));
    chosen = { name: branch.name, time: time > start && time < now ? new Date(time) : null };
    choose(branch, chosen.time);
    draw();
  }

  function drawRow(index) {
    const { branch, parentRow, depth, start } = rows[index];
    const { name, tenant, usage } = branch;
    const [x, y, isChosen] = [axis.xOf(start), yOf(index), name === chosen.name];
    const nameX = 24 + INDENT * Math.min(depth, DEPTH_MAX);
    const band = { y: y - ROW_HEIGHT / 2, width: "100%", height: ROW_HEIGHT, "data-branch": name };
    const onclick = (event) => pick(event, rows[index]);
    const origin = branch.parent ? `, forked from ${branch.parent} at ${branch.forked_at}` : "";
    const label = svg("text", { x: nameX, y }, shortened(name, Math.floor((namesWidth() - sizeWidth() - nameX) / LETTER_WIDTH)));
    return svg(
      "g",
      {},
      svg("title", {}, `${name}${origin}, ${branch.moment}`),
      svg("rect", { ...band, class: isChosen ? "row chosen" : "row", onclick }),
      usage ? svg("circle", { class: usage.awake ? "awake" : "asleep", cx: nameX - 11, cy: y, r: 3.5 }) : null,
      svg("a", { href: address(["tenants", tenant, "branches", name]) }, label),
      usage && sizeWidth() ? svg("text", { class: "size", x: namesWidth() - 10, y }, bytes(usage.stored_bytes)) : null,
      parentRow == null ? null : svg("path", { class: "fork", "data-x": x, d: `M${x},${Math.max(0, yOf(parentRow))} V${y}` }),
      svg("path", { class: branch.expires_at ? "life expires" : "life", d: `M${x},${y} H${axis.xOf(now)}` }),
      isChosen ? svg("circle", { class: "moment", cx: axis.xOf(chosen.time ?? now), cy: y, r: 5 }) : null,
    );
  }

  function draw() {
    if (!element.isConnected) return;
    const height = element.clientHeight;
    const top = Math.floor(element.scrollTop / ROW_HEIGHT);
    const inView = rows.slice(top, top + Math.ceil(height / ROW_HEIGHT) + 1);
    axis = timeAxis([now, ...inView.map((row) => row.start)], namesWidth() + 6, element.clientWidth - MARGIN);
    drawing.setAttribute("height", height);
    drawing.replaceChildren(
      ...inView.map((_, offset) => drawRow(top + offset)),
      svg("rect", { class: "axis", width: "100%", height: AXIS_HEIGHT }),
      ...axis.ticks.map(({ x }) => svg("path", { class: "grid", d: `M${x},${AXIS_HEIGHT - 6} v6` })),
      ...axis.ticks.map(({ x, label }) => svg("text", { class: "tick", x, y: AXIS_HEIGHT / 2 - 2 }, label)),
    );
  }

  new ResizeObserver(draw).observe(element);
  return {
    element,
    show(branches) {
      rows = arrange(branches);
      // The browser's clock may be behind the cluster's.
      now = rows.reduce((latest, row) => Math.max(latest, row.start + 1), Date.now());
      extent.style.height = `${AXIS_HEIGHT + rows.length * ROW_HEIGHT + 4}px`;
      draw();
    },
  };
}
