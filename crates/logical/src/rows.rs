//! Moves rows and large objects from the source to a branch.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::{SinkExt, TryFutureExt, TryStreamExt};
use postgres_protocol::escape::escape_literal;
use serde::Deserialize;
use silt_base::{Error, Result};
use tokio_postgres::error::SqlState;

use crate::catalog::{Kind, Relation};
use crate::connection::Session;
use crate::masking::RowMask;
use crate::plan::Plan;
use crate::reader::Reader;

const PAGE_BYTES: u64 = 8192;
/// A table is cut so that each session gets a few ranges of it, within these bounds.
const RANGE_PAGES_MIN: u64 = 512;
const RANGE_PAGES_MAX: u64 = 32 * 1024;
const RANGES_PER_SESSION: u64 = 2;
const CHANGED_BY_CONVERSION: SqlState = SqlState::DIVISION_BY_ZERO;
const CHUNK_BYTES: usize = 256 << 10;
const LARGE_OBJECT_CHUNK_BYTES: i32 = 4 << 20;

/// Some pages of one table.
pub struct Range {
    table: Relation,
    begin: String,
    read: String,
    /// Begins the transaction that writes.
    prepare: String,
    write: String,
    mask: Option<Arc<RowMask>>,
    /// Its size in the source.
    pub bytes: u64,
}

#[derive(Deserialize)]
struct Shape {
    oid: u32,
    pages: u32,
    /// Quoted, and without the generated ones.
    columns: Vec<String>,
}

impl Plan {
    /// Each table that holds rows, with the ranges that cover it.
    pub(crate) async fn ranges(&self, sessions: usize) -> Result<Vec<(&Relation, Vec<Range>)>> {
        let tables = || self.snapshot.relations.iter().filter(|it| it.kind == Kind::Table);
        let oids = Vec::from_iter(tables().map(|it| it.oid.to_string())).join(",");
        let query = format!(
            "SELECT oid::int8, pg_relation_size(oid) / current_setting('block_size')::int AS pages,
                ARRAY(SELECT quote_ident(attname) FROM pg_attribute
                    WHERE attrelid = oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
                    ORDER BY attnum) AS columns
            FROM unnest('{{{oids}}}'::oid[]) oid"
        );
        let shapes: Vec<Shape> = self.snapshot.session.rows(&query).await?;
        let shapes = HashMap::<_, _>::from_iter(shapes.iter().map(|it| (it.oid, it)));
        let cut = tables().map(|table| {
            let shape = shapes.get(&table.oid);
            let shape = shape.ok_or_else(|| Error::invalid("the source lost a table"))?;
            Ok((table, self.cut(table, shape, sessions as u64)?))
        });
        cut.collect()
    }

    /// Begins a transaction on the branch in which the functions of `table` find what they did in the source.
    ///
    /// As when Postgres builds an index, `$user` in the search path means the table's owner. That role
    /// has no grants yet, so `app` writes.
    pub(crate) fn begin_computing(&self, table: &str) -> String {
        format!(
            "BEGIN; {}SELECT pg_catalog.set_config('search_path', pg_catalog.replace(
                pg_catalog.replace(pg_catalog.current_setting('search_path'), '\"$user\"', '$user'),
                '$user', relowner::pg_catalog.regrole::pg_catalog.text), true)
            FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) {}::pg_catalog.regclass",
            self.snapshot.environment.for_loading(),
            escape_literal(table)
        )
    }

    fn cut(&self, table: &Relation, shape: &Shape, sessions: u64) -> Result<Vec<Range>> {
        let (selection, mask) = match &self.masking {
            None => (shape.columns.clone(), None),
            Some(masking) => match masking.select(table.root, &shape.columns)? {
                Some((selection, mask)) => (selection, mask.map(Arc::new)),
                None => return Ok(Vec::new()),
            },
        };
        // A masked row may belong in another partition.
        let is_masked = mask.is_some() || selection != shape.columns;
        let into = if is_masked || table.is_routed_by_oid { &table.root_name } else { &table.name };
        let selection = selection.join(", ");
        // Text that is converted may not come back as it was, so only a hash of letters has it converted.
        let own = &*self.database.encoding;
        let is_converted = mask.as_ref().is_some_and(|it| it.reads_letters())
            && !["UTF8", "SQL_ASCII"].contains(&own);
        let options =
            format!("(ENCODING {})", escape_literal(if is_converted { "UTF8" } else { own }));
        let guard = if is_converted { survives_conversion(&selection) } else { String::new() };
        // The source quotes only its own keywords, and a newer version has more.
        let quote =
            |it: &String| if it.starts_with('"') { it.clone() } else { format!("\"{it}\"") };
        let columns = Vec::from_iter(shape.columns.iter().map(quote)).join(", ");
        let write = match shape.columns.is_empty() {
            true => format!("COPY {into} FROM STDIN"),
            false => format!("COPY {into} ({columns}) FROM STDIN {options}"),
        };
        let prepare = self.begin_computing(into);
        let begin = self.snapshot.begin_reading(&table.name) + "; SET LOCAL enable_seqscan = off";

        let pages = u64::from(shape.pages).max(1);
        let length = pages.div_ceil(sessions * RANGES_PER_SESSION);
        let length = length.clamp(RANGE_PAGES_MIN, RANGE_PAGES_MAX);
        let range = |first: u64| {
            let end = first + length;
            let bound = if end < pages { format!(" AND ctid < '({end},0)'") } else { "".into() };
            let select = table.select(&selection, &format!("ctid >= '({first},0)'{bound}{guard}"));
            Range {
                table: table.clone(),
                begin: begin.clone(),
                read: format!("COPY ({select}) TO STDOUT {options}"),
                prepare: prepare.clone(),
                write: write.clone(),
                mask: mask.clone(),
                bytes: (end.min(pages) - first) * PAGE_BYTES,
            }
        };
        Ok((0..pages).step_by(length as usize).map(range).collect())
    }
}

/// A further condition on rows, which fails with [`CHANGED_BY_CONVERSION`] unless it holds.
fn survives_conversion(selection: &str) -> String {
    let row = format!("ROW({selection})::text COLLATE \"C\"");
    format!(" AND 1 / (convert_from(convert_to({row}, 'UTF8'), 'UTF8') = {row})::int = 1")
}

impl Range {
    /// Adds its [`Self::bytes`] to `done`, bit by bit.
    pub async fn copy(
        &self,
        source: &mut Reader,
        target: &Session,
        done: &AtomicU64,
    ) -> Result<()> {
        source.begin().await?;
        tokio::try_join!(source.run(&self.begin), target.run(&self.prepare))?;
        let reading = |error: tokio_postgres::Error| match error.code() {
            Some(&Relation::NOT_THIS_TABLE) => self.table.renamed(),
            Some(&CHANGED_BY_CONVERSION) => Error::invalid(
                "a hash of text needs its row in UTF-8, which would change one of this table's \
                 letters; hide that column, or hash no text of the table",
            ),
            _ => source.failure(error),
        };
        let writing = |it| target.failure(it);
        let (rows, sink) = tokio::try_join!(
            source.client.copy_out(&self.read).map_err(reading),
            target.client.copy_in(&self.write).map_err(writing)
        )?;
        let (mut rows, mut sink) = (pin!(rows), pin!(sink));
        let (mut chunk, mut count, mut unreported) = (Vec::new(), 0, self.bytes);
        // Postgres sends each row as one message.
        while let Some(row) = rows.try_next().await.map_err(reading)? {
            match &self.mask {
                Some(mask) => mask.apply(&row, &mut chunk)?,
                None => chunk.extend_from_slice(&row),
            }
            count += 1;
            if chunk.len() >= CHUNK_BYTES {
                let share = (chunk.len() as u64).min(unreported - 1);
                done.fetch_add(share, Relaxed);
                unreported -= share;
                let full = std::mem::replace(&mut chunk, Vec::with_capacity(2 * CHUNK_BYTES));
                sink.feed(Bytes::from(full)).await.map_err(writing)?;
            }
        }
        sink.feed(Bytes::from(chunk)).await.map_err(writing)?;
        let stored = sink.finish().await.map_err(writing)?;
        if stored != count {
            return Err(Error::invalid(format_args!(
                "{count} rows were read, but {stored} stored"
            )));
        }
        done.fetch_add(unreported, Relaxed);
        tokio::try_join!(source.end(), target.run("COMMIT")).map(drop)
    }
}

#[derive(Deserialize)]
pub struct LargeObject {
    pub oid: u32,
    /// Gives it its owner and privileges.
    handover: String,
}

impl LargeObject {
    pub async fn all(source: &Session) -> Result<Vec<Self>> {
        source.rows(include_str!("sql/large_objects.sql")).await
    }

    pub async fn copy(&self, source: &Session, target: &Session) -> Result<()> {
        let (oid, length) = (self.oid, LARGE_OBJECT_CHUNK_BYTES);
        target.run(&format!("SELECT lo_create({oid})")).await?;
        for at in (0_i64..).step_by(length as usize) {
            let read = format!("SELECT lo_get({oid}, {at}, {length})");
            let row = source.client.query_one(&read, &[]).await.map_err(|it| source.failure(it))?;
            let bytes: &[u8] = row.try_get(0).map_err(|it| source.failure(it))?;
            let write = format!("SELECT lo_put({oid}, {at}, $1)");
            target.client.execute(&write, &[&bytes]).await.map_err(|it| target.failure(it))?;
            if bytes.len() < length as usize {
                break;
            }
        }
        target.run(&self.handover).await
    }
}
