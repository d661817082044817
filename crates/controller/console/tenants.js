// Tenants, a page at a time. The controller does the searching.

import { call } from "./api.js";
import { duration, html, row, table } from "./dom.js";

const tenantRow = (tenant) =>
  row([
    html("a", { href: `#/tenants/${tenant.name}` }, tenant.name),
    tenant.shards,
    duration(tenant.history_seconds),
    new Date(tenant.created_at).toLocaleString(),
  ]);

export async function tenantsView() {
  const body = html("tbody");
  const oninput = () => load();
  const search = html("input", { id: "search", class: "wide", placeholder: "Name starts with", oninput });
  let next;
  const more = html("button", { onclick: () => load(next) }, "More");

  async function load(after) {
    const prefix = search.value;
    const page = await call("GET", ["tenants"], { query: { prefix, after } });
    if (prefix !== search.value || (after && after !== next)) return;
    if (!after) body.replaceChildren();
    body.append(...page.items.map(tenantRow));
    next = page.next;
    more.hidden = !next;
  }

  await load();
  return html(
    "section",
    {},
    html("h1", {}, "Tenants"),
    html("div", { class: "bar" }, search),
    table(["Name", "Shards", "History", "Created"], body),
    html("div", { class: "bar" }, more),
  );
}
