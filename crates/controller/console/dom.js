// Builds elements. Text always goes in as text, never as markup.

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) node.addEventListener(name.slice(2), reporting(value));
    else node.setAttribute(name, value);
  }
  node.append(...children.flat().filter((child) => child != null));
  return node;
}

export const html = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export function form(submit, ...children) {
  const onsubmit = (event) => {
    event.preventDefault();
    return submit();
  };
  return html("form", { class: "bar", onsubmit }, ...children);
}

export const row = (cells, tag = "td") => html("tr", {}, cells.map((cell) => html(tag, {}, cell)));

export const table = (headings, body) => html("table", {}, html("thead", {}, row(headings, "th")), body);

const NOTICE_MILLISECONDS = 6000;
let noticeTimer;

export function notify(text, kind = "") {
  const notice = document.getElementById("notice");
  Object.assign(notice, { textContent: text, className: kind, hidden: false });
  clearTimeout(noticeTimer);
  noticeTimer = setTimeout(() => (notice.hidden = true), NOTICE_MILLISECONDS);
}

// Shows the failures of `action` to the user.
export const reporting = (action) => async (event) => {
  try {
    await action(event);
  } catch (error) {
    notify(error.message, "failure");
  }
};

function scaled(amount, units) {
  const [size, unit] = units.findLast(([size]) => amount >= size) ?? units[0];
  return `${Number((amount / size).toFixed(1))} ${unit}`;
}

export const bytes = (count) =>
  scaled(count, ["B", "KiB", "MiB", "GiB", "TiB"].map((unit, power) => [1024 ** power, unit]));

export const duration = (seconds) =>
  scaled(seconds, [[1, "s"], [60, "min"], [3600, "h"], [86400, "days"]]);
