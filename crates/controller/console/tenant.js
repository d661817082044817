// One tenant: its branches, its deleted branches and its audit log.

import { address, call, everyItem, go, session } from "./api.js";
import { auditView } from "./audit.js";
import { branchChart } from "./chart.js";
import { deletedView } from "./deleted.js";
import { ask, bar, button, bytes, duration, facts, faint, html, input, keepFresh, notify, reporting, tabs } from "./dom.js";
import { momentTools } from "./moment.js";

const REFRESH_MILLISECONDS = 60_000;
const LEGEND =
  "Click a name to manage that branch, or its line to pick a moment. A filled dot is awake, and amber expires. " +
  "The time axis stretches to keep the forks in view apart.";

async function branchesTab(tenant) {
  const path = ["tenants", tenant, "branches"];
  let branches = await everyItem(path);
  let usage = new Map();

  const totals = html("div", { id: "totals" });
  const count = html("span", { class: "faint" });
  const filter = input("filter", "Filter branches", { class: "wide", oninput: redraw });
  const onlyAwake = html("input", { id: "only-awake", type: "checkbox", onchange: redraw });
  const first = branches.find((branch) => branch.name === "main") ?? branches[0];
  const tools = momentTools(tenant, first?.name, (fork) => {
    branches.push(fork);
    tools.choose(fork.name);
    redraw();
  });
  const chart = branchChart((branch, time) => tools.choose(branch.name, time));

  function redraw() {
    const all = branches.map((branch) => ({ ...branch, usage: usage.get(branch.name) }));
    const shown = all.filter((it) => it.name.includes(filter.value) && (!onlyAwake.checked || it.usage?.awake));
    count.textContent = `${shown.length} of ${branches.length}`;
    chart.show(shown);
  }

  async function measure() {
    const measured = await call("GET", ["tenants", tenant, "usage"]);
    usage = new Map(measured.branches.map((it) => [it.name, it]));
    totals.replaceChildren(
      facts([
        ["Awake", measured.branches.filter((it) => it.awake).length],
        ["Stored", bytes(measured.stored_bytes)],
        ["WAL written", bytes(measured.wal_bytes)],
        ["Compute time", duration(measured.compute_seconds)],
      ]),
    );
    redraw();
  }

  redraw();
  // The branches are shown even while their sizes cannot be had.
  reporting(measure)();
  keepFresh(totals, REFRESH_MILLISECONDS, async () => {
    branches = await everyItem(path);
    await measure();
  });
  const filters = bar(filter, html("label", {}, onlyAwake, " Awake"), count);
  return html("div", {}, totals, first ? tools.element : null, filters, chart.element, faint(LEGEND));
}

async function deleteTenant(tenant) {
  const name = input("confirm-name", `Type ${tenant}`, { required: "", pattern: tenant });
  if (!(await ask("Delete", `${tenant} goes with all its branches, even protected ones, and their sessions end.`, name))) return;
  const { purge_at } = await call("DELETE", ["tenants", tenant]);
  notify(`Deleted ${tenant}. ${purge_at ? "It can be undeleted." : "It is gone for good."}`);
  go([]);
}

export async function tenantView(tenant, tab = "branches") {
  const path = ["tenants", tenant];
  const views = {
    deleted: () => deletedView([...path, "deleted-branches"], [...path, "branches"]),
    audit: () => auditView([...path, "audit"]),
  };
  const remove = button("Delete tenant", () => deleteTenant(tenant), { id: "delete-tenant", class: "danger" });
  return html(
    "section",
    {},
    bar(html("h1", { class: "wide" }, tenant), session.isOperator() ? remove : null),
    tabs({ Branches: address(path), Deleted: address([...path, "deleted"]), "Audit log": address([...path, "audit"]) }),
    await (views[tab] ?? branchesTab)(tenant),
  );
}
