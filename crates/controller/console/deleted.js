// Tenants or branches that can be undeleted.

import { call, everyItem, go } from "./api.js";
import { ask, button, date, faint, html, input, notify, row, table } from "./dom.js";

// `listPath` lists them, and `homePath` is where the living ones are.
export async function deletedView(listPath, homePath) {
  async function undelete({ id, name }) {
    // Only a branch can come back under another name.
    const rename = homePath.includes("branches") ? input("undelete-as", "Name", { value: name }) : null;
    if (!(await ask("Undelete", `${name} comes back with its history, and its old URLs work again.`, rename))) return;
    const back = await call("POST", [...homePath, name, "undelete"], { body: { id, name: rename?.value } });
    notify(`Brought back ${back.name}.`);
    go([...homePath, back.name]);
  }

  const deletedRow = (item) =>
    row([item.name, date(item.deleted_at), date(item.purge_at), button("Undelete", () => undelete(item))]);
  const items = await everyItem(listPath);
  if (items.length === 0) return faint("There is nothing to undelete.");
  return table(["Name", "Deleted", "Kept until", ""], html("tbody", {}, items.map(deletedRow)));
}
