// Makes, lists and revokes the API's tokens.

import { call, everyItem } from "./api.js";
import { ask, bar, button, date, faint, form, html, input, notify, row, select, table } from "./dom.js";

const SCOPES = { "Forks only, for CI": "forks", "One tenant": "tenant", Operator: "operator" };
const LIFETIMES = { "For 90 days": 90 * 86400, "For a day": 86400, "Until revoked": 0 };

const scopeOf = ({ tenant, forks_only }) => (forks_only ? "forks only" : tenant ? "tenant" : "operator");

export async function tokensView() {
  const body = html("tbody");
  const tenant = input("token-tenant", "Tenant", { required: "" });
  const scope = select("scope", "Scope", SCOPES, { onchange: () => (tenant.disabled = scope.value === "operator") });
  const lifetime = select("lifetime", "Lifetime", LIFETIMES);
  const note = input("note", "What it is for", { class: "wide" });
  const secret = input("secret", "The new token", { class: "wide", readonly: "", hidden: "" });

  async function create() {
    const wanted = {
      tenant: tenant.disabled ? undefined : tenant.value,
      forks_only: scope.value === "forks",
      ttl_seconds: Number(lifetime.value) || undefined,
      note: note.value,
    };
    const token = await call("POST", ["tokens"], { body: wanted });
    Object.assign(secret, { value: token.secret, hidden: false }).select();
    notify("Copy the token now: it cannot be shown again.");
    await load();
  }

  async function revoke({ id, note }) {
    if (!(await ask("Revoke", `The token ${note || id} stops working at once.`))) return;
    await call("DELETE", ["tokens", id]);
    notify(`Revoked ${id}.`);
    await load();
  }

  const tokenRow = (token) =>
    row([
      token.note,
      token.tenant,
      scopeOf(token),
      date(token.created_at),
      token.expires_at ? date(token.expires_at) : "never",
      html("code", {}, token.id),
      button("Revoke", () => revoke(token), { class: "danger", "data-note": token.note }),
    ]);
  const load = async () => body.replaceChildren(...(await everyItem(["tokens"])).map(tokenRow));

  await load();
  return html(
    "section",
    {},
    html("h1", {}, "Tokens"),
    form(create, scope, tenant, lifetime, note, html("button", { class: "primary" }, "Create")),
    bar(secret),
    table(["Note", "Tenant", "Scope", "Created", "Expires", "Id", ""], body),
    faint("The operator's first token, from the cluster's secrets, is not listed."),
  );
}
