//! The scenes that end every round. Each evicts pages that the WAL cannot rebuild, after more steps
//! in a certain order than chance would put together.

use silt_base::Result;

use super::Generator;
use super::dice::Dice;
use super::sql::{self, SALTS, fill_slot, insert};
use crate::schema::{DENSE_BLOOM, INDEX_SLOTS};
use crate::script::Step;

const UNLOGGED_TABLE: &str = "u0";
/// With fewer, `CLUSTER` would sort the table instead of following its index.
const ROWS: std::ops::Range<u32> = 1500..2500;
/// One transaction makes them all, so they share its eviction.
const NEW_TABLES: [&str; 4] = ["s0", "s1", "s2", "s3"];

impl Generator<'_, '_> {
    pub(super) async fn finale(&mut self) -> Result<()> {
        self.quiesce(&self.database.clone()).await?;
        // A round ends at its first failure, so neither scene may always come first.
        if self.dice.percent(50) {
            self.evict_after_rollbacks().await?;
            self.churn_unlogged_indexes().await
        } else {
            self.churn_unlogged_indexes().await?;
            self.evict_after_rollbacks().await
        }
    }

    /// Only hint bits say that a transaction has undone a change to its own rows.
    async fn evict_after_rollbacks(&mut self) -> Result<()> {
        let session = self.session(0);
        self.sql(&session, "begin").await?;
        for table in NEW_TABLES {
            let count = any_count(&mut self.dice);
            let create = create_table(&mut self.dice, table, count);
            let change = change_some(&mut self.dice, table);
            let undone = format!("savepoint s; {change}; rollback to s");
            // The scan sets those bits. Without them stock Postgres's `CLUSTER` loses rows too.
            for sql in [create, undone, sql::digest(table), format!("analyze {table}")] {
                self.sql(&session, sql).await?;
            }
        }
        self.evict_thoroughly().await?;
        for table in NEW_TABLES {
            let sql = match self.dice.below(4) {
                0 => sql::alter(&mut self.dice, table, ""),
                1 => sql::write(&mut self.dice, table, None),
                _ => sql::cluster(table),
            };
            self.sql(&session, sql).await?;
            self.sql(&session, sql::digest(table)).await?;
        }
        self.sql(&session, "commit").await.map(drop)
    }

    /// Storage has an unlogged page as of the last clean stop. With other rows in the same places,
    /// the page that is evicted has the same shape and differs only in its data.
    async fn churn_unlogged_indexes(&mut self) -> Result<()> {
        let (session, table) = (self.spare_session(), UNLOGGED_TABLE);
        let count = any_count(&mut self.dice);
        let create = create_table(&mut self.dice, table, count);
        self.sql(&session, create).await?;
        for stop_before in [0, self.dice.below(3)] {
            for (number, sql) in (0..).zip(replace_some(&mut self.dice, table, count)) {
                if number == stop_before {
                    self.step(Step::Stop { branch: self.branch.clone() }).await?;
                    self.here().open.clear();
                }
                self.sql(&session, sql).await?;
            }
            self.evict_thoroughly().await?;
            let change = change_some(&mut self.dice, table);
            self.sql(&session, change).await?;
            self.check().await?;
        }
        Ok(())
    }
}

/// A condition that some rows of each page meet.
fn scattered(dice: &mut Dice) -> String {
    let divisor = 1 + dice.size(8);
    format!("id % {divisor} = {}", dice.below(divisor))
}

/// Changes or locks rows all over a table.
fn change_some(dice: &mut Dice, table: &str) -> String {
    let condition = scattered(dice);
    match dice.below(6) {
        0 => format!("delete from {table} where {condition}"),
        1 => format!("select count(*) from (select from {table} where {condition} for update) it"),
        2 => format!("update {table} set h = id % 200, a = id % 50 where {condition}"),
        _ => format!("update {table} set n = n + 1 where {condition}"),
    }
}

/// Puts other rows in the places of some whose ids are below `count`.
fn replace_some(dice: &mut Dice, table: &str, count: u32) -> [String; 3] {
    let (condition, salt) = (scattered(dice), dice.below(SALTS));
    [
        format!("delete from {table} where {condition}"),
        format!("vacuum (index_cleanup on) {table}"),
        insert(table, &format!("select * from fuzz.rows(0, {count}, {salt}) where {condition}")),
    ]
}

fn any_count(dice: &mut Dice) -> u32 {
    ROWS.start + dice.below(ROWS.end - ROWS.start)
}

/// It has the ids below `count`. An unlogged one has an index in every slot, and another in a few.
fn create_table(dice: &mut Dice, table: &str, count: u32) -> String {
    let is_unlogged = table == UNLOGGED_TABLE;
    let kind = if is_unlogged { "unlogged " } else { "" };
    let mut statements = vec![
        format!("create {kind}table {table} (like fuzz.shape, primary key (id))"),
        insert(table, &format!("select * from fuzz.rows(0, {count}, {})", dice.below(SALTS))),
    ];
    for slot in INDEX_SLOTS.iter().chain(is_unlogged.then_some(&DENSE_BLOOM)) {
        if is_unlogged || dice.percent(20) {
            statements.extend(fill_slot(dice, table, slot, ""));
        }
    }
    statements.join("; ")
}
