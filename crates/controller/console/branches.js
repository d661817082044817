// One tenant: its branches, and what can be done with a moment of one.

import { call } from "./api.js";
import { branchChart } from "./chart.js";
import { form, html, notify } from "./dom.js";

async function allBranches(path) {
  const branches = [];
  let after;
  do {
    const page = await call("GET", path, { query: { limit: 1000, after } });
    branches.push(...page.items);
    after = page.next;
  } while (after);
  return branches;
}

export async function branchesView(tenant) {
  const path = ["tenants", tenant, "branches"];
  let branches;
  // The branch and the moment. Each change makes a new object, so a reply can tell that it is late.
  let chosen;

  const title = html("h1", {}, tenant);
  const count = html("span", { class: "faint" });
  const oninput = () => setChoice(chosen?.name);
  const moment = html("input", { id: "moment", class: "wide", placeholder: "At its head, a position, or a time with a zone", oninput });
  const name = html("input", { id: "name", required: "", placeholder: "New branch's name" });
  const url = html("input", { id: "url", class: "wide", readonly: "", hidden: "" });
  const filter = html("input", { id: "filter", class: "wide", placeholder: "Filter branches", oninput: redraw });
  const chart = branchChart(choose);

  function choose(branch, time) {
    moment.value = time?.toISOString() ?? "";
    setChoice(branch.name);
  }

  function setChoice(name) {
    chosen = { name, at: moment.value || undefined };
    title.textContent = `${tenant}/${name ?? ""}`;
    Object.assign(url, { value: "", hidden: true });
    chart.mark(name, chosen.at ? (chosen.at.includes("/") ? NaN : Date.parse(chosen.at)) : null);
  }

  function redraw() {
    const shown = branches.filter((branch) => branch.name.includes(filter.value));
    count.textContent = `${shown.length} of ${branches.length}`;
    chart.show(shown);
  }

  async function fork() {
    const asked = chosen;
    const body = { name: name.value, from: asked?.name, at: asked?.at };
    const branch = await call("POST", path, { body });
    branches.push(branch);
    name.value = "";
    if (asked === chosen) choose(branch);
    redraw();
    notify(`Created ${tenant}/${branch.name} at ${branch.forked_at}.`);
  }

  async function copyUrl() {
    const asked = chosen;
    const reply = await call("GET", [...path, asked?.name, "url"], { query: { at: asked?.at } });
    if (asked !== chosen) return;
    Object.assign(url, { value: reply.url, hidden: false }).select();
    // Browsers give a clipboard only to pages that came over HTTPS, or from localhost.
    await navigator.clipboard?.writeText(reply.url);
    const branch = `${tenant}/${asked.name}`;
    const what = asked.at ? `a read-only URL of ${branch} at ${asked.at}` : `the URL of ${branch}`;
    notify(`${navigator.clipboard ? "Copied" : "Selected"} ${what}.`);
  }

  branches = await allBranches(path);
  if (branches.length > 0) choose(branches.find((branch) => branch.name === "main") ?? branches[0]);
  redraw();
  return html(
    "section",
    {},
    title,
    form(
      fork,
      moment,
      html("button", { id: "copy", type: "button", onclick: copyUrl }, "Copy URL"),
      name,
      html("button", { id: "fork", class: "primary" }, "Fork here"),
    ),
    html("div", { class: "bar" }, url),
    html("h2", {}, "Branches"),
    html("div", { class: "bar" }, filter, count),
    chart.element,
    html("p", { class: "faint" }, "Click a branch's line to pick a moment, or its name for its head. Amber branches expire."),
  );
}
