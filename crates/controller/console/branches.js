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
  let chosen;

  const title = html("h1", {}, tenant);
  const count = html("span", { class: "faint" });
  const moment = html("input", { id: "moment", class: "wide", placeholder: "At its head, or a time or position" });
  const name = html("input", { id: "name", required: "", placeholder: "New branch's name" });
  const url = html("input", { id: "url", class: "wide", readonly: "", hidden: "" });
  const filter = html("input", { id: "filter", class: "wide", placeholder: "Filter branches", oninput: redraw });
  const chart = branchChart(choose);

  function choose(branch, time) {
    chosen = branch.name;
    title.textContent = `${tenant}/${chosen}`;
    moment.value = time?.toISOString() ?? "";
    url.hidden = true;
  }

  function redraw() {
    const shown = branches.filter((branch) => branch.name.includes(filter.value));
    count.textContent = `${shown.length} of ${branches.length}`;
    chart.show(shown);
  }

  async function fork() {
    const body = { name: name.value, from: chosen, at: moment.value || undefined };
    const branch = await call("POST", path, { body });
    branches.push(branch);
    name.value = "";
    choose(branch);
    redraw();
    notify(`Created ${tenant}/${branch.name} at ${branch.forked_at}.`);
  }

  async function copyUrl() {
    const reply = await call("GET", [...path, chosen, "url"], { query: { at: moment.value } });
    Object.assign(url, { value: reply.url, hidden: false }).select();
    await navigator.clipboard.writeText(reply.url);
    notify(moment.value ? "Copied a read-only URL of that moment." : "Copied the URL.");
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
