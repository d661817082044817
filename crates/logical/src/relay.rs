//! Runs `pg_dump` inside a [`Reader`]'s transaction.
//!
//! On a connection of its own, it sets parameters before it begins a transaction, and a pooler then
//! passes those on to production. So it connects to a private socket here, which answers each of its
//! queries through the reader. For a schema it uses only Postgres's simple protocol.

use std::process::{Output, Stdio};

use bytes::{BufMut, Bytes};
use futures::{SinkExt, TryStreamExt};
use serde::Deserialize;
use silt_base::{Context, Error, Result};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::UnixListener;
use tokio::process::Command;
use tokio_postgres::SimpleQueryMessage;
use tokio_util::codec::{BytesCodec, FramedRead, FramedWrite, LengthDelimitedCodec};

use crate::connection::Server;
use crate::reader::Reader;

/// Where libpq looks under a host's name.
const SOCKET: &str = ".s.PGSQL.5432";
const QUERY: u8 = b'Q';
const TERMINATE: u8 = b'X';
const AUTHENTICATION: u8 = b'R';
const PARAMETER_STATUS: u8 = b'S';
const READY_FOR_QUERY: u8 = b'Z';
const ROW_DESCRIPTION: u8 = b'T';
const DATA_ROW: u8 = b'D';
const COMMAND_COMPLETE: u8 = b'C';
/// The end of a column's name, and then its table, number, type, size, modifier and format.
const UNKNOWN_TEXT_COLUMN: [u8; 19] = [0; 19];
/// A query may list the OID of every table.
const QUERY_BYTES_MAX: usize = 1 << 30;
/// Prepared statements outlive a rollback.
const PREPARED_BY_US: &str = "SELECT format('DEALLOCATE %I;', name) AS release
    FROM pg_prepared_statements WHERE from_sql AND prepare_time >= now()";

/// Runs `pg_dump` to its end, and ends `reader`. The command must ask for UTF-8.
/// `edit` gives what is sent in place of each query.
pub async fn run(
    reader: Reader,
    pg_dump: &mut Command,
    edit: impl Fn(&str) -> String,
) -> Result<Output> {
    // An abstract socket needs no directory. Any process can connect to it, so only ours is served.
    let host = format!("silt-{:032x}", rand::random::<u128>());
    let listener = UnixListener::bind(format!("\0{host}/{SOCKET}"))?;
    pg_dump.env_clear().envs(std::env::vars_os().filter(|(name, _)| name == "LD_LIBRARY_PATH"));
    pg_dump.env("PGHOST", format!("@{host}")).envs([("PGPORT", "5432"), ("PGUSER", "silt")]);
    pg_dump.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let child = pg_dump.kill_on_drop(true).spawn().context("pg_dump")?;
    let (ours, output) = (child.id().map(u32::cast_signed), child.wait_with_output());
    let serve = async {
        let (from, to) = loop {
            let (stream, _) = listener.accept().await?;
            if stream.peer_cred()?.pid() == ours {
                break stream.into_split();
            }
        };
        serve(&reader, from, to, edit).await?;
        std::future::pending().await
    };
    let output = tokio::select! {
        biased;
        failed = serve => return failed,
        output = output => output.context("pg_dump")?,
    };
    #[derive(Deserialize)]
    struct Prepared {
        release: String,
    }
    let prepared: Vec<Prepared> = reader.rows(PREPARED_BY_US).await?;
    reader.run(&String::from_iter(prepared.into_iter().map(|it| it.release))).await?;
    reader.end().await.and(Ok(output))
}

/// Runs `pg_dump` for a schema with tables that the role may not read, and so may not lock.
pub async fn dump_without_locks(server: &Server, pg_dump: &mut Command) -> Result<Output> {
    let mut reader = Reader::connect(server).await?;
    reader.begin().await?;
    // Within a transaction, `BEGIN` does nothing.
    let edit = |query: &str| if query.starts_with("LOCK TABLE ") { "BEGIN" } else { query }.into();
    run(reader, pg_dump, edit).await
}

/// Returns when the client leaves, or with the first error, which `pg_dump` would not outlive either.
async fn serve(
    reader: &Reader,
    from: impl AsyncRead + Unpin,
    to: impl AsyncWrite + Unpin,
    edit: impl Fn(&str) -> String,
) -> Result<()> {
    let (mut from, mut to) =
        (FramedRead::new(from, frames(0)), FramedWrite::new(to, BytesCodec::new()));
    let _startup = from.try_next().await?;
    *from.decoder_mut() = frames(1);
    to.feed(message(AUTHENTICATION, &[0; 4])).await?;
    for (name, value) in [
        ("server_version", reader.version.as_str()),
        ("is_superuser", reader.is_superuser.as_str()),
        ("client_encoding", "UTF8"),
        ("standard_conforming_strings", "on"),
    ] {
        to.feed(message(PARAMETER_STATUS, format!("{name}\0{value}\0").as_bytes())).await?;
    }
    loop {
        to.send(message(READY_FOR_QUERY, b"T")).await?;
        let frame = from.try_next().await?;
        let query = match frame.as_deref() {
            None | Some([TERMINATE, ..]) => return Ok(()),
            Some([QUERY, _, _, _, _, query @ .., 0]) => {
                &edit(str::from_utf8(query).map_err(Error::invalid)?)
            }
            Some(_) => return Err(Error::internal("pg_dump has sent a message that is no query")),
        };
        for part in reader.client.simple_query(query).await.map_err(|it| reader.failure(it))? {
            to.feed(encode(&part)?).await?;
        }
    }
}

/// Gives whole messages, in which `tag_bytes` precede a length that counts itself.
fn frames(tag_bytes: usize) -> LengthDelimitedCodec {
    let mut builder = LengthDelimitedCodec::builder();
    builder.length_field_offset(tag_bytes).length_adjustment(tag_bytes as isize).num_skip(0);
    builder.max_frame_length(QUERY_BYTES_MAX).new_codec()
}

fn encode(part: &SimpleQueryMessage) -> Result<Bytes> {
    let mut body = Vec::new();
    let tag = match part {
        SimpleQueryMessage::RowDescription(columns) => {
            body.put_u16(columns.len() as u16);
            for column in columns.iter() {
                body.put(column.name().as_bytes());
                body.put(&UNKNOWN_TEXT_COLUMN[..]);
            }
            ROW_DESCRIPTION
        }
        SimpleQueryMessage::Row(row) => {
            body.put_u16(row.len() as u16);
            for index in 0..row.len() {
                let value = row.try_get(index).map_err(Error::invalid)?;
                body.put_i32(value.map_or(-1, |text| text.len() as i32));
                body.put(value.unwrap_or_default().as_bytes());
            }
            DATA_ROW
        }
        SimpleQueryMessage::CommandComplete(_) => {
            body.put_u8(0);
            COMMAND_COMPLETE
        }
        _ => return Err(Error::internal("the source has sent an unknown part of an answer")),
    };
    Ok(message(tag, &body))
}

fn message(tag: u8, body: &[u8]) -> Bytes {
    let length = (size_of::<u32>() + body.len()) as u32;
    [&[tag], &length.to_be_bytes()[..], body].concat().into()
}
