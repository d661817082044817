// Picks the view from the address, and signs the user in.

import { call, session } from "./api.js";
import { branchesView } from "./branches.js";
import { form, html, reporting } from "./dom.js";
import { nodesView } from "./nodes.js";
import { tenantsView } from "./tenants.js";

function signInView() {
  const token = html("input", { id: "token", class: "wide", type: "password", "aria-label": "Token" });
  const signIn = async () => {
    session.begin(token.value.trim());
    try {
      await call("GET", ["nodes"]);
    } catch (error) {
      session.end();
      throw error;
    }
    await show();
  };
  return html(
    "section",
    { class: "sign-in" },
    html("h1", {}, "Sign in"),
    html("p", { class: "faint" }, "Paste secrets/operator.token, or another operator's token."),
    form(signIn, token, html("button", { class: "primary" }, "Sign in")),
  );
}

function currentView() {
  const [, view, name] = location.hash.split("/");
  if (!session.token()) return signInView();
  if (view === "nodes") return nodesView();
  return view === "tenants" && name ? branchesView(decodeURIComponent(name)) : tenantsView();
}

async function show() {
  const address = location.hash;
  document.getElementById("notice").hidden = true;
  document.querySelector("nav").hidden = !session.token();
  const view = await currentView();
  if (address === location.hash) document.querySelector("main").replaceChildren(view);
}

document.getElementById("sign-out").addEventListener("click", () => {
  session.end();
  show();
});
addEventListener("hashchange", reporting(show));
reporting(show)();
