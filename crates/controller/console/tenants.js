// Tenants, a page at a time. The controller does the searching.

import { address, call, go } from "./api.js";
import { deletedView } from "./deleted.js";
import { bar, button, date, duration, form, html, input, notify, row, table } from "./dom.js";

const tenantRow = (tenant) =>
  row([
    html("a", { href: address(["tenants", tenant.name]) }, tenant.name),
    tenant.shards,
    duration(tenant.history_seconds),
    date(tenant.created_at),
  ]);

export async function tenantsView() {
  const body = html("tbody");
  const search = input("search", "Name starts with", { class: "wide", oninput: () => load() });
  const name = input("new-tenant", "New tenant's name", { required: "" });
  let next;
  const more = button("More", () => load(next));

  async function load(after) {
    const prefix = search.value;
    const page = await call("GET", ["tenants"], { query: { prefix, after } });
    if (prefix !== search.value) return;
    if (!after) body.replaceChildren();
    body.append(...page.items.map(tenantRow));
    next = page.next;
    more.hidden = !next;
  }

  async function create() {
    const tenant = await call("POST", ["tenants"], { body: { name: name.value } });
    notify(`Created ${tenant.name}/main.`);
    go(["tenants", tenant.name]);
  }

  const [, deleted] = await Promise.all([load(), deletedView(["deleted-tenants"], ["tenants"])]);
  return html(
    "section",
    {},
    html("h1", {}, "Tenants"),
    html("div", { class: "bar" }, search, form(create, name, html("button", { class: "primary" }, "Create"))),
    table(["Name", "Shards", "History", "Created"], body),
    bar(more),
    html("h2", {}, "Deleted tenants"),
    deleted,
  );
}
