//! The format of `global/pg_control`.

use bytes::BufMut;
use silt_base::{Error, PostgresVersion, Result, TenantId, checksum};

use super::path::FILE_BLOCKS;
use crate::format::Format;
use crate::page::PAGE_BYTES;
use crate::reader::Reader;
use crate::state::{Control, Parameters};
use crate::wal::checkpoint::Checkpoint;
use crate::wal::layout::{LOG_PAGE_BYTES, SEGMENT_BYTES};

pub const FILE_BYTES: u64 = 8192;
/// What Postgres reads of the file.
const CONTENT_BYTES: usize = 296;
const SHUT_DOWN: u32 = 1;
/// `DB_SHUTDOWNED_IN_RECOVERY` and `DB_IN_ARCHIVE_RECOVERY`.
const STANDBY_STATES: [u32; 2] = [2, 5];
/// Where the made-up positions on the pages of unlogged indexes begin.
const FIRST_UNLOGGED_POSITION: u64 = 1000;
const FLOAT_SAMPLE: f64 = 1_234_567.0;

const STATE_AT: usize = 16;
const CHECKPOINT_AT: usize = 40;
const PARAMETERS_AT: usize = 172;
const DATA_CHECKSUMS_AT: usize = 252;
/// The signedness of `char` if the version has it, the nonce, and the aligned checksum.
const LAST_FIELDS_AT: usize = 256;
const FLOAT_SAMPLE_AT: usize = 208;
const SEGMENT_BYTES_AT: usize = 228;

/// The identifier that users see, by which their tools tell one database server from another. As with
/// physical copies, a tenant's branches and exports share it. It is positive as a `bigint`.
pub fn system_identifier(tenant: TenantId) -> u64 {
    (tenant.0 as u64 >> 1).max(1)
}

/// The choices made when Postgres was compiled, and where the file records them.
const BUILD: [(&str, usize, u32); 9] = [
    ("alignment", 204, 8),
    ("block size", 216, PAGE_BYTES as u32),
    ("relation segment size", 220, FILE_BLOCKS),
    ("WAL block size", 224, LOG_PAGE_BYTES as u32),
    ("name length", 232, 64),
    ("limit on index columns", 236, 32),
    ("TOAST chunk size", 240, 1996),
    ("large-object chunk size", 244, 2048),
    ("passing of floats by value", 248, 1),
];

/// What Silt reads of the file.
pub struct ControlFile {
    pub control: Control,
    pub checkpoint: Checkpoint,
    pub is_shut_down: bool,
    pub is_standby: bool,
    pub has_data_checksums: bool,
    pub wal_segment_bytes: u32,
}

impl ControlFile {
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let at = |offset| Reader::new(bytes.get(offset..).unwrap_or_default());
        let mut head = at(0);
        let system_identifier = head.u64()?;
        let numbers = (head.u32()?, head.u32()?);
        let mut formats = PostgresVersion::ALL.into_iter().map(|it| (it, Format::of(it)));
        let (version, format) = formats
            .find(|(_, it)| (it.control_version, it.catalog_version) == numbers)
            .ok_or_else(|| {
                Error::invalid("pg_control is of no supported, little-endian PostgreSQL")
            })?;
        let mut last = at(LAST_FIELDS_AT);
        let is_char_signed = !format.records_char_signedness || last.bool()?;
        let nonce = last.array()?;
        let checksum_at = (bytes.len() - last.rest().len()).next_multiple_of(size_of::<u32>());
        if at(checksum_at).u32()? != checksum(at(0).take(checksum_at)?) {
            return Err(Error::invalid("pg_control has the wrong checksum"));
        }
        for (name, offset, wanted) in BUILD {
            let found = at(offset).u32()?;
            if found != wanted {
                return Err(Error::invalid(format_args!(
                    "Postgres was built with {found} as its {name}; Silt supports only {wanted}"
                )));
            }
        }
        let mut rest = at(PARAMETERS_AT);
        let parameters = Parameters {
            wal_level: rest.u32()?,
            logs_hints: rest.u32()? != 0,
            limits: [rest.u32()?, rest.u32()?, rest.u32()?, rest.u32()?, rest.u32()?],
            tracks_commit_times: rest.bool()?,
        };
        let mut control = Control::new(version, system_identifier, parameters);
        (control.authentication_nonce, control.is_char_signed) = (nonce, is_char_signed);
        Ok(Self {
            control,
            checkpoint: Checkpoint::read(&mut at(CHECKPOINT_AT))?,
            is_shut_down: at(STATE_AT).u32()? == SHUT_DOWN,
            is_standby: STANDBY_STATES.contains(&at(STATE_AT).u32()?),
            has_data_checksums: at(DATA_CHECKSUMS_AT).u32()? != 0,
            wal_segment_bytes: at(SEGMENT_BYTES_AT).u32()?,
        })
    }
}

/// The start of the file for a clean shutdown at `checkpoint`. The rest is zeros.
pub fn encode(control: &Control, checkpoint: &Checkpoint) -> Vec<u8> {
    let (mut file, format) = (Vec::new(), Format::of(control.version));
    file.put_u64_le(control.system_identifier);
    file.put_u32_le(format.control_version);
    file.put_u32_le(format.catalog_version);
    file.put_u64_le(SHUT_DOWN.into());
    file.put_u64_le(checkpoint.time);
    file.put_u64_le(checkpoint.redo.0);
    file.extend(checkpoint.encode());
    file.put_u64_le(FIRST_UNLOGGED_POSITION);

    file.resize(PARAMETERS_AT, 0);
    let parameters = &control.parameters;
    file.put_u32_le(parameters.wal_level);
    file.put_u32_le(parameters.logs_hints.into());
    parameters.limits.into_iter().for_each(|limit| file.put_u32_le(limit));
    file.put_u32_le(parameters.tracks_commit_times.into());

    // Data checksums stay off: storage has its own.
    file.resize(LAST_FIELDS_AT, 0);
    (&mut file[FLOAT_SAMPLE_AT..]).put_f64_le(FLOAT_SAMPLE);
    (&mut file[SEGMENT_BYTES_AT..]).put_u32_le(SEGMENT_BYTES as u32);
    for (_, offset, value) in BUILD {
        (&mut file[offset..]).put_u32_le(value);
    }
    file.extend(format.records_char_signedness.then_some(u8::from(control.is_char_signed)));
    file.extend(control.authentication_nonce);
    file.resize(file.len().next_multiple_of(size_of::<u32>()), 0);
    file.put_u32_le(checksum(&file));
    file.resize(CONTENT_BYTES, 0);
    file
}
