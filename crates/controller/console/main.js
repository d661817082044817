// Picks the view from the address, and signs the user in.

import { go, session } from "./api.js";
import { auditView } from "./audit.js";
import { branchView } from "./branch.js";
import { button, faint, form, html, input, reporting } from "./dom.js";
import { nodesView } from "./nodes.js";
import { referenceView } from "./reference.js";
import { tenantView } from "./tenant.js";
import { tenantsView } from "./tenants.js";
import { tokensView } from "./tokens.js";

const OPERATOR_LINKS = { Tenants: "#/", Nodes: "#/nodes", Tokens: "#/tokens", Audit: "#/audit" };

function signInView() {
  const token = input("token", "Token", { class: "wide", type: "password" });
  const signIn = async () => {
    await session.begin(token.value.trim());
    document.getElementById("notice").hidden = true;
    await show();
  };
  return html(
    "section",
    { class: "sign-in" },
    html("h1", {}, "Sign in"),
    faint("Paste secrets/operator.token, or a token from `silt token create`."),
    form(signIn, token, html("button", { class: "primary" }, "Sign in")),
  );
}

async function currentView() {
  const [, view, tenant, tab, branch, branchTab] = location.hash.split("/").map(decodeURIComponent);
  if (view === "api") return referenceView();
  if (!session.identity()) return signInView();
  if (view === "nodes") return nodesView();
  if (view === "tokens") return tokensView();
  if (view === "audit") return html("section", {}, html("h1", {}, "Changes to nodes and operators' tokens"), await auditView(["audit"]));
  if (view === "tenants" && branch) return branchView(tenant, branch, branchTab);
  if (view === "tenants" && tenant) return tenantView(tenant, tab);
  return session.isOperator() ? tenantsView() : tenantView(session.identity().tenant);
}

function navigation() {
  const links = { ...(session.isOperator() ? OPERATOR_LINKS : {}), API: "#/api" };
  const signOut = () => {
    session.end();
    go();
  };
  return [
    ...Object.entries(links).map(([label, href]) => html("a", { href }, label)),
    ...(session.identity() ? [button("Sign out", signOut, { id: "sign-out" })] : []),
  ];
}

let latest = 0;

async function show() {
  const turn = ++latest;
  document.querySelector("nav").replaceChildren(...navigation());
  const view = await currentView().catch((error) => html("p", { class: "failure" }, error.message));
  if (turn === latest) document.querySelector("main").replaceChildren(view);
}

addEventListener("hashchange", reporting(show));
reporting(show)();
