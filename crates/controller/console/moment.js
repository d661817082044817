// What can be done with one moment of a branch: fork it, restore it, or connect to it.

import { call, go } from "./api.js";
import { ask, bar, button, form, html, input, notify, select } from "./dom.js";

export const LIFETIMES = { "No expiry": 0, "Expires in an hour": 3600, "Expires in a day": 86400, "Expires in a week": 604800 };

// `onFork` is called with each new branch. Until `choose` is called, the moment is `branch`'s head.
export function momentTools(tenant, branch, onFork) {
  const path = ["tenants", tenant, "branches"];
  const label = html("b", { id: "chosen" }, branch);
  const moment = input("moment", "At its head, or a time or LSN", { class: "wide" });
  const name = input("name", "New branch's name", { required: "" });
  const lifetime = select("lifetime", "Time to live", LIFETIMES);
  const url = input("url", "URL", { class: "wide", readonly: "", hidden: "" });

  function choose(chosen, time) {
    label.textContent = branch = chosen;
    moment.value = time?.toISOString() ?? "";
    url.hidden = true;
  }

  async function fork() {
    const ttl_seconds = Number(lifetime.value) || undefined;
    const body = { name: name.value, from: branch, at: moment.value || undefined, ttl_seconds };
    const made = await call("POST", path, { body });
    name.value = "";
    notify(`Created ${tenant}/${made.name} at ${made.forked_at}.`);
    onFork(made);
  }

  async function restore() {
    const at = moment.value;
    if (!at) throw new Error("First give a time or an LSN to restore.");
    const keepAs = input("keep-as", "Name for its present state (optional)", { class: "wide" });
    const consequence = `${tenant}/${branch} goes back to ${at}, and its sessions end. Its present state is kept as another branch.`;
    if (!(await ask("Restore", consequence, keepAs))) return;
    const { kept } = await call("POST", [...path, branch, "restore"], { body: { at, keep_as: keepAs.value || undefined } });
    notify(`Restored ${branch}. Its old state is ${kept.name}.`);
    go();
  }

  async function copyUrl() {
    const reply = await call("GET", [...path, branch, "url"], { query: { at: moment.value } });
    Object.assign(url, { value: reply.url, hidden: false }).select();
    // Browsers offer the clipboard only over HTTPS or on localhost.
    if (!navigator.clipboard) return notify("The URL is selected, ready to copy.");
    await navigator.clipboard.writeText(reply.url);
    notify(moment.value ? "Copied a read-only URL of that moment." : "Copied the URL.");
  }

  const element = html(
    "div",
    {},
    bar(
      label,
      moment,
      button("Copy URL", copyUrl, { id: "copy" }),
      button("Restore", restore, { id: "restore" }),
      form(fork, name, lifetime, html("button", { id: "fork", class: "primary" }, "Fork")),
    ),
    bar(url),
  );
  return { element, choose };
}
