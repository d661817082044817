// Draws branches on the log's time axis. Only the rows in view exist, so thousands cost no more
// than a screenful.

import { html, svg } from "./dom.js";

const ROW_HEIGHT = 26;
const AXIS_HEIGHT = 28;
const NAMES_WIDTH = 230;
const NAME_LENGTH_MAX = 26;
const MARGIN = 50;
const TICKS = 5;
const DAY = 86_400_000;

// Each branch after its parent, with the row that it hangs from.
export function arrange(branches) {
  const ids = new Map(branches.map((branch) => [branch.name, branch.id]));
  // Another branch may have taken the name of the parent.
  const hasParent = (branch) => ids.has(branch.parent) && ids.get(branch.parent) === branch.parent_id;
  const children = Map.groupBy(branches, (branch) => (hasParent(branch) ? branch.parent : null));
  const take = (name, parentRow) => {
    const own = children.get(name) ?? [];
    children.delete(name);
    const rows = own.map((branch) => ({ branch, parentRow, start: Date.parse(branch.moment) }));
    // The latest fork comes first, so that no line to a parent crosses a sibling.
    return rows.sort((a, b) => a.start - b.start);
  };
  const rows = [];
  for (const top of [null, ...children.keys()]) {
    const pending = take(top, null);
    while (pending.length > 0) {
      rows.push(pending.pop());
      pending.push(...take(rows.at(-1).branch.name, rows.length - 1));
    }
  }
  return rows;
}

// `choose` is called with a branch, and with a time or null for its head.
export function branchChart(choose) {
  const drawing = svg("svg");
  const extent = html("div", {}, drawing);
  const element = html("div", { class: "chart", onscroll: () => draw() }, extent);
  let [rows, first, now, chosen] = [[], 0, 0, {}];

  const width = () => element.clientWidth - NAMES_WIDTH - MARGIN;
  const xOf = (time) => NAMES_WIDTH + (width() * (time - first)) / (now - first);
  const yOf = (index) => AXIS_HEIGHT + (index + 0.5) * ROW_HEIGHT - element.scrollTop;

  function pick(event, { branch, start }) {
    const x = event.clientX - element.getBoundingClientRect().left;
    const time = first + ((x - NAMES_WIDTH) / width()) * (now - first);
    choose(branch, time >= start && time < now ? new Date(time) : null);
  }

  function drawRow(index) {
    const { branch, parentRow, start } = rows[index];
    const [x, y, isChosen] = [xOf(start), yOf(index), branch.name === chosen.name];
    const name = branch.name.length > NAME_LENGTH_MAX ? `${branch.name.slice(0, NAME_LENGTH_MAX)}…` : branch.name;
    const band = { y: y - ROW_HEIGHT / 2, width: "100%", height: ROW_HEIGHT, "data-branch": branch.name };
    const onclick = (event) => pick(event, rows[index]);
    return svg(
      "g",
      {},
      svg("rect", { ...band, class: isChosen ? "row chosen" : "row", onclick }, svg("title", {}, `${branch.name}, from ${branch.forked_at}`)),
      svg("text", { x: 12, y }, name),
      parentRow == null ? null : svg("path", { class: "fork", d: `M${x},${Math.max(0, yOf(parentRow))} V${y}` }),
      svg("path", { class: branch.expires_at ? "life expires" : "life", d: `M${x},${y} H${xOf(now)}` }),
      isChosen && !Number.isNaN(chosen.time) ? svg("circle", { class: "moment", cx: xOf(chosen.time ?? now), cy: y, r: 5 }) : null,
    );
  }

  function draw() {
    // The observer below can call this before there is a time axis.
    if (now === first) return;
    const height = element.clientHeight;
    const top = Math.floor(element.scrollTop / ROW_HEIGHT);
    const count = Math.min(rows.length - top, Math.ceil(height / ROW_HEIGHT) + 1);
    const ticks = Array.from({ length: TICKS + 1 }, (_, tick) => new Date(first + ((now - first) * tick) / TICKS));
    const label = (time) => (now - first > DAY ? time.toLocaleString([], { dateStyle: "short", timeStyle: "short" }) : time.toLocaleTimeString());
    drawing.setAttribute("height", height);
    drawing.replaceChildren(
      ...ticks.map((time) => svg("path", { class: "grid", d: `M${xOf(time)},0 V${height}` })),
      ...Array.from({ length: count }, (_, offset) => drawRow(top + offset)),
      svg("rect", { class: "axis", width: "100%", height: AXIS_HEIGHT }),
      ...ticks.map((time) => svg("text", { class: "tick", x: xOf(time), y: AXIS_HEIGHT / 2 }, label(time))),
    );
  }

  new ResizeObserver(draw).observe(element);
  return {
    element,
    // `time` is null for the head, and NaN for a moment that is no time.
    mark(name, time) {
      chosen = { name, time };
      draw();
    },
    show(branches) {
      rows = arrange(branches);
      now = Date.now();
      first = rows.reduce((earliest, row) => Math.min(earliest, row.start), now - 1000);
      extent.style.height = `${AXIS_HEIGHT + rows.length * ROW_HEIGHT + 4}px`;
      draw();
    },
  };
}
