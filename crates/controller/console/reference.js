// The HTTP API's OpenAPI document, laid out for reading.

import { faint, html, row, table } from "./dom.js";

const SCHEMA_DEPTH_MAX = 2;

// The document's prose marks code with backticks.
const prose = (text = "") => html("span", {}, text.split("`").map((part, index) => (index % 2 ? html("code", {}, part) : part)));

// Follows references, and looks through "this or null".
function resolve(schema, schemas) {
  const inner = schema.$ref ? schemas[schema.$ref.split("/").at(-1)] : schema.oneOf?.find((it) => it.type !== "null");
  return inner ? { ...resolve(inner, schemas), ...(schema.description && { description: schema.description }) } : schema;
}

function typeOf(schema, schemas) {
  if (schema.enum) return schema.enum.join(" | ");
  const type = [schema.type ?? "any"].flat().filter((it) => it !== "null").join(" | ");
  return schema.items ? `list of ${typeOf(resolve(schema.items, schemas), schemas)}` : type;
}

const fieldRow = (name, schema, isRequired, description, schemas) =>
  row([html("code", {}, name), `${typeOf(schema, schemas)}${isRequired ? "" : ", optional"}`, prose(description)]);

// A row for each field, and below it for the fields of the objects that it holds.
function fieldRows(object, schemas, prefix = "", depth = 0) {
  const { properties = {}, required = [] } = resolve(object, schemas);
  return Object.entries(properties).flatMap(([name, given]) => {
    const schema = resolve(given, schemas);
    const [inner, path] = schema.items ? [schema.items, `${prefix}${name}[].`] : [schema, `${prefix}${name}.`];
    const below = depth < SCHEMA_DEPTH_MAX ? fieldRows(inner, schemas, path, depth + 1) : [];
    return [fieldRow(prefix + name, schema, required.includes(name), schema.description, schemas), ...below];
  });
}

const fields = (title, rows) =>
  rows.length > 0 ? [html("h3", {}, title), table(["Name", "Type", "Meaning"], html("tbody", {}, rows))] : [];

const jsonOf = (message) => message?.content?.["application/json"]?.schema ?? {};

function example(method, path, operation, schemas) {
  const query = (operation.parameters ?? []).filter((it) => it.in === "query" && it.required);
  const url = `$SILT_URL${path}${query.map(({ name }, index) => `${index ? "&" : "?"}${name}={${name}}`).join("")}`;
  const needed = resolve(jsonOf(operation.requestBody), schemas).required ?? [];
  const body = JSON.stringify(Object.fromEntries(needed.map((name) => [name, "…"])));
  const data = jsonOf(operation.requestBody).$ref ? ` \\\n  --json '${body}'` : "";
  return `curl -X ${method} "${url}" \\\n  -H "Authorization: Bearer $SILT_TOKEN"${data}`;
}

function operationEntry({ method, path, operation }, schemas) {
  const parameterRow = (it) => fieldRow(it.name, resolve(it.schema, schemas), it.required, it.description, schemas);
  return html(
    "details",
    {},
    html("summary", {}, html("code", {}, `${method} ${path}`), prose(operation.summary)),
    operation.description ? html("p", {}, prose(operation.description)) : null,
    html("pre", {}, example(method, path, operation, schemas)),
    fields("Query", (operation.parameters ?? []).filter((it) => it.in === "query").map(parameterRow)),
    fields("Body", fieldRows(jsonOf(operation.requestBody), schemas)),
    fields("Reply", fieldRows(jsonOf(operation.responses[200]), schemas)),
  );
}

export async function referenceView() {
  const { info, paths, components } = await (await fetch("/openapi.json")).json();
  const operations = Object.entries(paths).flatMap(([path, methods]) =>
    Object.entries(methods).map(([method, operation]) => ({ method: method.toUpperCase(), path, operation })),
  );
  const groups = [...Map.groupBy(operations, ({ operation }) => operation.tags[0])].sort(([a], [b]) => a.localeCompare(b));
  const group = ([tag, members]) => [
    html("h2", {}, tag[0].toUpperCase() + tag.slice(1)),
    ...members.map((it) => operationEntry(it, components.schemas)),
  ];
  return html(
    "section",
    {},
    html("h1", {}, "HTTP API"),
    html("p", {}, prose(`Send a token as \`Authorization: Bearer\`. ${info.description}`)),
    faint(["For programs, all this is in ", html("a", { href: "/openapi.json" }, "/openapi.json"), "."]),
    groups.flatMap(group),
    html("details", {}, html("summary", {}, "The reply to any request that fails"), fields("Reply", fieldRows(components.schemas.Failure, components.schemas))),
  );
}
