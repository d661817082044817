// The tabs of a branch: Postgres's log, the diff of its schema, and its settings.

import { call, go } from "./api.js";
import { ask, button, faint, form, html, input, keepFresh, notify, row, table } from "./dom.js";

const LOG_MILLISECONDS = 2000;
const LOG_LINES_MAX = 2000;
const DIFF_CLASSES = { "+": "added", "-": "removed", "@": "faint" };

export async function logView(path) {
  const [log, status] = [html("pre", { id: "log", tabindex: 0 }), faint("")];
  let after;

  async function follow() {
    try {
      const { lines } = await call("GET", [...path, "logs"], { query: { after, limit: 500 } });
      const wasAtEnd = log.scrollTop + log.clientHeight >= log.scrollHeight - 4;
      log.append(...lines.map(({ time, text }) => html("div", {}, html("span", { class: "faint" }, `${time} `), text)));
      while (log.childElementCount > LOG_LINES_MAX) log.firstChild.remove();
      after = lines.at(-1)?.time ?? after;
      status.textContent = after ? "" : "Postgres has logged nothing lately.";
      if (wasAtEnd) requestAnimationFrame(() => (log.scrollTop = log.scrollHeight));
    } catch (error) {
      status.textContent = error.message;
    }
  }

  follow().then(() => keepFresh(log, LOG_MILLISECONDS, follow));
  return html("div", {}, log, status);
}

// A comparison wakes both sides, so it waits to be asked for.
export function diffView(path, branch) {
  const start = `${branch.name}@${branch.forked_at}`;
  const base = input("base", "BRANCH, BRANCH@TIME or BRANCH@LSN", { class: "wide", required: "", value: branch.parent ?? start });
  const [output, status] = [html("pre", { id: "diff", tabindex: 0 }), faint("Schemas and roles are compared, but not rows.")];

  async function compare() {
    const [name, at] = base.value.split("@");
    output.replaceChildren();
    status.textContent = "Comparing…";
    try {
      const { diff } = await call("GET", [...path, "diff"], { query: { base: name, base_at: at } });
      const lines = diff ? diff.trimEnd().split("\n") : [];
      lines.forEach((line) => output.append(html("div", { class: DIFF_CLASSES[line[0]] ?? "" }, line)));
      status.textContent = diff ? "" : "The schemas are the same.";
    } catch (error) {
      status.textContent = error.message;
    }
  }

  const sinceFork = () => {
    base.value = start;
    return compare();
  };
  const submit = html("button", { id: "compare", class: "primary" }, "Compare");
  return html("div", {}, form(compare, "Against", base, submit, button("Since its start", sinceFork, { id: "since-fork" })), output, status);
}

export function settingsView(path, branch) {
  async function change(name, value) {
    if (!(await ask("Change", `Some settings restart the Postgres of ${branch.name}, which ends its sessions.`))) return;
    await call("PATCH", [...path, "settings"], { body: { settings: { [name]: value } } });
    notify(value === null ? `Removed ${name}.` : `Set ${name}.`);
    go();
  }

  const name = input("setting", "Name, such as work_mem", { required: "" });
  const value = input("value", "Value", { class: "wide" });
  const settingRow = ([name, value]) => row([name, value, button("Remove", () => change(name, null))]);
  const rows = Object.entries(branch.settings).map(settingRow);
  return html(
    "div",
    {},
    form(() => change(name.value, value.value), name, value, html("button", { class: "primary" }, "Set")),
    rows.length > 0 ? table(["Name", "Value", ""], html("tbody", {}, rows)) : faint("It has only the cluster's defaults."),
  );
}
