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

export const table = (headings, body) =>
  html("div", { class: "table" }, html("table", {}, html("thead", {}, row(headings, "th")), body));

export const bar = (...children) => html("div", { class: "bar" }, ...children);

export const faint = (text) => html("p", { class: "faint" }, text);

export const input = (id, label, attributes = {}) =>
  html("input", { id, placeholder: label, "aria-label": label, autocomplete: "off", ...attributes });

export const select = (id, label, choices, attributes = {}) =>
  html(
    "select",
    { id, "aria-label": label, ...attributes },
    Object.entries(choices).map(([text, value]) => html("option", { value }, text)),
  );

// It is disabled while `action` runs, so that a double click acts once.
export function button(label, action, attributes = {}) {
  const onclick = async () => {
    element.disabled = true;
    try {
      await action();
    } finally {
      element.disabled = false;
    }
  };
  const element = html("button", { type: "button", onclick, ...attributes }, label);
  return element;
}

// Pairs of a name and a value.
export const facts = (pairs) =>
  html("dl", {}, pairs.map(([name, value]) => html("div", {}, html("dt", {}, name), html("dd", {}, value))));

// Links to sibling pages, by their labels.
export const tabs = (links) =>
  html(
    "div",
    { class: "tabs" },
    Object.entries(links).map(([label, href]) => html("a", { href, "aria-current": href === location.hash }, label)),
  );

// Asks before something that is hard to undo, and resolves to whether the user agreed.
export function ask(verb, consequence, ...fields) {
  return new Promise((resolve) => {
    const onclose = () => {
      dialog.remove();
      resolve(dialog.returnValue === "yes");
    };
    const agree = html("button", { id: "confirm", class: "primary", value: "yes" }, verb);
    const cancel = button("Cancel", () => dialog.close(), { id: "cancel", autofocus: "" });
    const content = [html("p", {}, consequence), bar(fields), bar(agree, cancel)];
    const dialog = html("dialog", { onclose }, html("form", { method: "dialog" }, content));
    document.body.append(dialog);
    dialog.showModal();
  });
}

// Runs `action` again and again, each time after the last has ended, while `element` is on the page.
export function keepFresh(element, milliseconds, action) {
  const tick = async () => {
    if (!element.isConnected) return;
    if (!document.hidden) await reporting(action)();
    setTimeout(tick, milliseconds);
  };
  setTimeout(tick, milliseconds);
}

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

export const date = (time) => new Date(time).toLocaleString();

export const duration = (seconds) =>
  scaled(seconds, [[1, "s"], [60, "min"], [3600, "h"], [86400, "days"]]);
