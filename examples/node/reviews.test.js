// Run it on a fork that lasts as long as the tests:
// silt run demo/main -- node --test
const assert = require("node:assert");
const { test } = require("node:test");
const { Client } = require("pg");

test("a migration keeps every review", async (context) => {
  const database = new Client({ connectionString: process.env.DATABASE_URL });
  await database.connect();
  context.after(() => database.end());

  const before = await database.query("select count(*) from reviews");
  await database.query("alter table reviews add column approved boolean not null default false");
  const after = await database.query("select count(*) from reviews where approved = $1", [false]);
  assert.deepStrictEqual(after.rows, before.rows);
});
