//! The grammar: random statements for a table or a sequence.
//!
//! No answer may depend on the physical order of rows, which differs between the two sides. And
//! whatever a statement drops it makes anew, so every table and sequence always exists.

use super::dice::Dice;
use crate::schema::{IDS, INDEX_SLOTS, IndexSlot};

const ROWS_MAX: u32 = 2500;
pub const SALTS: u32 = 1_000_000;
const COLUMNS: [&str; 11] = ["n", "a", "h", "b", "x", "y", "tags", "p", "r", "t", "big"];
const DIGEST: &str = "count(*), sum(hashtextextended(whole::text, 0))";
const TABLESPACES: [&str; 2] = ["inside", "pg_default"];

/// A range of ids, and random rows for them.
struct Rows {
    condition: String,
    source: String,
}

/// With a `lane` of `(remainder, divisor)`, only those ids, so that concurrent writers never meet.
pub type Lane = Option<(u32, u32)>;

fn rows(dice: &mut Dice, lane: Lane) -> Rows {
    let count = dice.size(ROWS_MAX);
    let (first, salt) = (dice.below(IDS - count), dice.below(SALTS));
    let lane = lane.map(|(rest, divisor)| format!("id % {divisor} = {rest}"));
    let (and, only) =
        lane.map(|it| (format!(" and {it}"), format!(" where {it}"))).unwrap_or_default();
    Rows {
        condition: format!("id between {first} and {}{and}", first + count - 1),
        source: format!("select * from fuzz.rows({first}, {count}, {salt}){only}"),
    }
}

pub fn insert(table: &str, source: &str) -> String {
    format!("insert into {table} (id, {}) {source}", COLUMNS.join(", "))
}

fn some_columns_from(dice: &mut Dice, source: &str) -> String {
    let mut columns: Vec<_> = COLUMNS.into_iter().filter(|_| dice.percent(25)).collect();
    if columns.is_empty() {
        columns.push(dice.pick(&COLUMNS));
    }
    let assignments = columns.iter().map(|column| format!("{column} = {source}.{column}"));
    assignments.collect::<Vec<_>>().join(", ")
}

pub fn write(dice: &mut Dice, table: &str, lane: Lane) -> String {
    let Rows { condition, source } = rows(dice, lane);
    let insert = insert(table, &source);
    match dice.below(16) {
        0..=2 => format!("{insert} on conflict do nothing"),
        3..=5 => upsert(dice, table, lane),
        6 => format!("delete from {table} where {condition}; {insert}"),
        7..=9 => format!("update {table} set n = n + 1 where {condition}"),
        10..=11 => {
            let assignments = some_columns_from(dice, "new");
            format!(
                "update {table} set {assignments} from ({source}) new where new.id = {table}.id"
            )
        }
        12 => format!(
            "merge into {table} using ({source}) new on new.id = {table}.id \
            when matched and new.x = 0 then delete when matched then update set {} \
            when not matched then insert (id, n, t) values (new.id, new.n, new.t)",
            some_columns_from(dice, "new")
        ),
        13 => format!("delete from {table} where {condition} and x <> {}", dice.below(5)),
        14 => format!("delete from {table} where {condition}"),
        // Each block is a subtransaction, and more than 64 overflow the backend's cache of them.
        // Each update of a row that its parent has locked makes a multixact.
        _ => format!(
            "do $$ declare one int; begin for one in select id from {table} where {condition} \
            order by id limit 300 for key share loop \
            begin update {table} set n = n + 1 where id = one; \
            if one % 3 = 0 then raise 'undo'; end if; \
            exception when raise_exception then null; end; end loop; end $$"
        ),
    }
}

/// The one write that always changes rows, whatever the table holds.
pub fn upsert(dice: &mut Dice, table: &str, lane: Lane) -> String {
    let insert = insert(table, &rows(dice, lane).source);
    format!("{insert} on conflict (id) do update set {}", some_columns_from(dice, "excluded"))
}

/// A `DELETE` that makes room, and the `COPY` that fills it.
pub fn copy(dice: &mut Dice, table: &str) -> [String; 2] {
    let Rows { condition, source } = rows(dice, None);
    [format!("delete from {table} where {condition}"), copy_from(table, "", &source)]
}

/// A `TRUNCATE` and a `COPY FREEZE`, which need a transaction around them.
pub fn copy_frozen(dice: &mut Dice, table: &str) -> [String; 2] {
    [truncate(table), copy_from(table, " with (freeze)", &rows(dice, None).source)]
}

fn copy_from(table: &str, options: &str, source: &str) -> String {
    format!("copy {table} (id, {}) from stdin{options} -- {source}", COLUMNS.join(", "))
}

pub fn digest(table: &str) -> String {
    format!("select {DIGEST} from {table} whole")
}

pub fn read(dice: &mut Dice, table: &str, lane: Lane) -> String {
    let condition = rows(dice, lane).condition;
    let slot = &INDEX_SLOTS[dice.index(INDEX_SLOTS.len())];
    match dice.below(5) {
        0 if lane.is_none() => digest(table),
        1 if lane.is_none() => format!(
            "select {DIGEST} from {table} whole, (select {}) probe (g) where {}",
            dice.below(slot.probes),
            slot.probe
        ),
        2 => format!("select count(*), sum(id) from {table} where {condition}"),
        // The sort spills to a temporary file.
        3 => format!("select md5(string_agg(t, '' order by t, id)) from {table} where {condition}"),
        _ => format!("select {DIGEST} from {table} whole where {condition}"),
    }
}

/// Shared locks of several transactions on one row make a multixact.
pub fn lock_rows(dice: &mut Dice, table: &str) -> String {
    let strength =
        dice.weighted(&[(5, "key share"), (3, "share"), (1, "no key update"), (1, "update")]);
    let (condition, wait) = (rows(dice, None).condition, dice.pick(&["", " skip locked"]));
    format!(
        "select count(*), sum(id) from \
        (select id from {table} where {condition} for {strength}{wait}) locked"
    )
}

/// The sort reads the table at the first fetch, and keeps no pin that a vacuum would wait for.
pub fn declare_cursor(name: &str, table: &str) -> String {
    format!("declare {name} scroll cursor for select id, n, md5(big) from {table} order by id + 0")
}

pub fn create_table(dice: &mut Dice, table: &str, kind: &str) -> String {
    let fillfactor = dice.pick(&[10, 50, 90, 100, 100]);
    let mut sql = format!(
        "create {kind} table {table} (like fuzz.shape, primary key (id)) \
        with (fillfactor = {fillfactor}); {}",
        insert(table, &rows(dice, None).source)
    );
    for _ in 0..dice.below(8) {
        sql = format!("{sql}; {}", replace_index(dice, table, "").join("; "));
    }
    sql
}

pub fn replace_index(dice: &mut Dice, table: &str, how: &str) -> [String; 2] {
    let slot = &INDEX_SLOTS[dice.index(INDEX_SLOTS.len())];
    fill_slot(dice, table, slot, how)
}

pub fn fill_slot(dice: &mut Dice, table: &str, slot: &IndexSlot, how: &str) -> [String; 2] {
    let (name, definition) = (slot.name, dice.pick(slot.definitions));
    [
        format!("drop index {how}if exists {table}_{name}"),
        format!("create index {how}{table}_{name} on {table} using {definition}"),
    ]
}

/// The same rows go into an empty file in the same order, so here sizes must agree too.
pub fn refill(dice: &mut Dice, table: &str) -> String {
    let insert = insert(table, &rows(dice, None).source);
    format!("{}; {insert}; select pg_relation_size('{table}')", truncate(table))
}

/// When stock Postgres truncates an SP-GiST index in place, it keeps its list of pages with room, and
/// a later insert reads past the end of the file. Resetting an option that the index does not have
/// drops that list.
fn truncate(table: &str) -> String {
    let may_be_spgist =
        |slot: &&IndexSlot| slot.definitions.iter().any(|it| it.starts_with("spgist"));
    let slots = INDEX_SLOTS.iter().filter(may_be_spgist);
    let resets =
        slots.map(|it| format!("alter index if exists {table}_{} reset (fastupdate); ", it.name));
    format!("{}truncate {table}", String::from_iter(resets))
}

/// DDL that may run in a transaction. `kind` is how the table is made anew: `temp`, or nothing.
pub fn alter(dice: &mut Dice, table: &str, kind: &str) -> String {
    let slot = INDEX_SLOTS[dice.index(INDEX_SLOTS.len())].name;
    let tablespace = dice.pick(&TABLESPACES);
    match dice.below(22) {
        0..=5 => replace_index(dice, table, "").join("; "),
        6 => format!("drop index if exists {table}_{slot}"),
        7..=8 => format!("drop table {table}; {}", create_table(dice, table, kind)),
        9 => format!("{}; select pg_relation_size('{table}')", truncate(table)),
        10 => refill(dice, table),
        // The second truncates the file in place, since this transaction has made it.
        11 => format!("{}; {}", refill(dice, table), refill(dice, table)),
        12 if kind.is_empty() => format!("alter table {table} set unlogged"),
        13..=14 if kind.is_empty() => format!("alter table {table} set logged"),
        // Stock Postgres leaves the indexes in their files. If the transaction then adds rows and
        // aborts, they point past the end of the table's old file, with or without Silt.
        15 => format!("alter table {table} set tablespace {tablespace}; reindex table {table}"),
        16 => format!("alter index if exists {table}_{slot} set tablespace {tablespace}"),
        17 => format!(
            "alter table {table} drop column if exists extra, add column extra int default {}",
            dice.below(100)
        ),
        18 => format!(
            "alter table {table} alter n type {} using n + 1",
            dice.pick(&["int", "bigint"])
        ),
        19 => format!(
            "alter table {table} set (fillfactor = {}, parallel_workers = {})",
            dice.pick(&[10, 70, 100]),
            dice.below(3)
        ),
        20 => format!(
            "alter table {table} alter big set storage {}, alter big set compression {}",
            dice.pick(&["extended", "external", "main"]),
            dice.pick(&["pglz", "default"])
        ),
        _ => cluster(table),
    }
}

/// Work outside a transaction that changes no answer. A vacuum that `may_truncate` waits five
/// seconds for any transaction that has used the table.
pub fn maintain(dice: &mut Dice, table: &str, may_truncate: bool) -> String {
    let each_index = |method: &str, call: &str| {
        format!(
            "select count({call}) from pg_index join pg_class c on c.oid = indexrelid \
            where indrelid = '{table}'::regclass and indisvalid \
            and relam = (select oid from pg_am where amname = '{method}')"
        )
    };
    match dice.below(11) {
        0 if dice.percent(20) => "select pg_switch_wal() is null".to_owned(),
        0..=6 => vacuum(dice, table, may_truncate),
        7 => format!("analyze {table}"),
        8 => each_index("gin", "gin_clean_pending_list(c.oid)"),
        9 => each_index("brin", "brin_summarize_new_values(c.oid)"),
        _ => each_index("brin", &format!("brin_desummarize_range(c.oid, {})", dice.size(100))),
    }
}

/// Like [`maintain`], but it gives the table or its indexes new files.
pub fn rewrite(dice: &mut Dice, table: &str) -> String {
    match dice.below(3) {
        0 => format!("vacuum full {table}"),
        1 => format!("reindex table {table}"),
        _ => cluster(table),
    }
}

pub fn cluster(table: &str) -> String {
    format!("cluster {table} using {table}_pkey")
}

pub fn vacuum(dice: &mut Dice, table: &str, may_truncate: bool) -> String {
    let option = dice.pick(&[
        "index_cleanup on",
        "freeze",
        "analyze",
        "disable_page_skipping",
        "index_cleanup off",
    ]);
    format!("vacuum ({option}, truncate {may_truncate}) {table}")
}

/// Empties the end of a table, so that a vacuum can shorten its files.
pub fn delete_tail(dice: &mut Dice, table: &str) -> String {
    format!("delete from {table} where id >= {}", dice.size(IDS) - 1)
}

/// Work on objects that are not tables of the usual shape.
pub fn miscellany(dice: &mut Dice) -> String {
    let object = 900_000 + dice.below(3);
    let bytes =
        format!("convert_to(repeat(md5('{}'), {}), 'utf8')", dice.below(1000), dice.size(3000));
    let existing = format!("from pg_largeobject_metadata where oid = {object}");
    match dice.below(11) {
        0 => format!("select lo_unlink(oid) {existing}; select lo_from_bytea({object}, {bytes})"),
        1 => format!("select lo_put(oid, {}, {bytes}) {existing}", dice.size(100_000)),
        2 => format!(
            "drop materialized view if exists m; create materialized view m as {}",
            rows(dice, None).source
        ),
        3 => format!(
            "drop table if exists parts; create table parts (like fuzz.shape) partition by hash (id); \
            create table part0 partition of parts for values with (modulus 2, remainder 0); \
            create table part1 partition of parts for values with (modulus 2, remainder 1); \
            insert into parts {}",
            rows(dice, None).source
        ),
        // Uses up transaction ids, so that pg_xact and pg_subtrans grow by pages.
        4 => format!(
            "do $$ begin for i in 1..{} loop begin perform pg_logical_emit_message(true, '', ''); \
            raise 'undo'; exception when raise_exception then null; end; end loop; end $$",
            dice.size(20_000)
        ),
        // Parallel workers share memory and temporary files.
        5 => "set min_parallel_table_scan_size = 0; set parallel_setup_cost = 0; \
            set parallel_tuple_cost = 0"
            .to_owned(),
        6 => format!(
            "select count(pg_notify('fuzz', repeat('x', 900) || i)) from generate_series(1, {}) i",
            dice.size(500)
        ),
        7 => "select pg_export_snapshot() is null".to_owned(),
        8 => format!(
            "drop role if exists r{object}; create role r{object} connection limit {}",
            dice.below(100)
        ),
        9 => format!("set synchronous_commit = {}", dice.pick(&["on", "on", "off"])),
        _ => format!("set wal_compression = {}", dice.pick(&["pglz", "off"])),
    }
}

/// A table `q<number>` whose ids come from the sequence `q<number>_id_seq`.
pub fn create_counter(dice: &mut Dice, table: &str) -> String {
    let id = dice.pick(&[
        "serial",
        "bigserial",
        "int generated always as identity",
        "bigint generated by default as identity (cache 5 increment 3)",
        "int generated by default as identity (increment -1)",
    ]);
    format!("create table {table} (id {id} primary key, note int); {}", draw(dice, table))
}

pub fn draw(dice: &mut Dice, table: &str) -> String {
    let count = dice.size(50);
    match dice.below(4) {
        0 => format!("select nextval('{table}_id_seq') from generate_series(1, {count})"),
        _ => format!("insert into {table} (note) select generate_series(1, {count}) returning id"),
    }
}

pub fn alter_counter(dice: &mut Dice, table: &str) -> String {
    let sequence = format!("{table}_id_seq");
    let direction = format!(
        "(select sign(seqincrement)::int from pg_sequence where seqrelid = '{sequence}'::regclass)"
    );
    match dice.below(11) {
        0 => format!("drop table {table}; {}", create_counter(dice, table)),
        1 => format!("truncate {table} restart identity"),
        2 => format!("truncate {table}; alter sequence {sequence} restart"),
        3 => format!(
            "select setval('{sequence}', nextval('{sequence}') + {} * {direction}, {})",
            dice.size(1000),
            dice.percent(50)
        ),
        4 => format!(
            "truncate {table}; select setval('{sequence}', {} * {direction})",
            dice.size(100)
        ),
        5 => format!("alter sequence {sequence} cache {}", dice.size(20)),
        6 => format!("alter sequence {sequence} {}", dice.pick(&["no cycle", "as bigint"])),
        7 => format!("alter table {table} set unlogged"),
        8 => format!("alter table {table} set unlogged; alter table {table} set logged"),
        9 => format!("alter table {table} set logged"),
        _ => format!("alter table {table} alter id type bigint"),
    }
}
