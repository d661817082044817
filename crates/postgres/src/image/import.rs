//! The steps of an import: copy, recover, adopt, and send what the copy then holds.

use std::collections::BTreeSet;
use std::path::Path;

use silt_base::{Error, Lsn, Result, planted};

use super::bulk::{Bulk, PartStore};
use super::recovery_reads::RecoveryReads;
use super::workshop::Workshop;
use super::{DirectoryImage, Progress, Source, adoption, catalog_files, tablespaces};
use crate::Version;

const PART_BYTES: usize = 16 << 20;

/// An image that lies in a [`PartStore`], and what the import decided and changed.
pub struct Imported {
    pub version: Version,
    /// Where the WAL of a timeline that forks from the image begins.
    pub position: Lsn,
    /// The parts with the pages of large relations, in the order of their keys.
    pub bulk: Vec<usize>,
    /// The parts with all else, likewise. A page here replaces the same page there.
    pub rest: Vec<usize>,
    /// The database for the tenant's URLs.
    pub database: String,
    /// Each privilege or secret that was left behind.
    pub removed: Vec<String>,
}

/// Makes an image of `source`, with Silt's roles and without the source's privileges and secrets.
/// The tenant's URLs name `database`, if that is given.
///
/// `work_directory` needs room for the catalogs, the small relations, the WAL that recovery replays
/// and the pages that this changes. The two stages report to `copying` and to `finishing`.
pub fn import(
    source: &Source,
    database: Option<&str>,
    work_directory: &Path,
    store: &mut dyn PartStore,
    (copying, finishing): (Progress, Progress),
) -> Result<Imported> {
    let workshop = Workshop::new(work_directory, || source.binaries())?;
    let version = workshop.binaries.version();
    store.begin(version.major)?;
    let mut bulk = Bulk::new(version, workshop.data(), store);
    let landed = source.copy(&workshop.binaries, &mut bulk, copying)?;
    tablespaces::keep_inside(&workshop.data())?;
    bring_back_catalogs(&mut bulk)?;
    let foreseen = bring_back_for_recovery(&mut bulk)?;
    let databases = adoption::adopt(&workshop, |replayed| {
        // Crash recovery passes over a record whose page is missing, without a word.
        if replayed > foreseen {
            return Err(Error::internal(format_args!(
                "Postgres replayed the WAL up to {replayed}, and its pages were there only up to {foreseen}"
            )));
        }
        // It may have given a catalog another file.
        bring_back_catalogs(&mut bulk)
    })?;
    let database = adoption::choose_database(databases, database, landed.as_deref())?;
    let removed = adoption::sanitize(&workshop)?;

    let mut image = DirectoryImage::of_workshop(workshop)?;
    let bulk = image.leave_out(bulk.into_parts())?;
    let position = image.position();
    let rest = send(image, store, finishing)?;
    Ok(Imported { version, position, bulk, rest, database, removed })
}

fn bring_back_catalogs(bulk: &mut Bulk) -> Result<()> {
    if planted::is_on("import-omits-catalogs") {
        return Ok(());
    }
    let files = bulk.names();
    for database in BTreeSet::from_iter(files.iter().map(|file| file.relation.directory())) {
        let directory = bulk.root.join(database.path(bulk.version));
        let mut bring_back = |numbers: BTreeSet<u32>| {
            let here = files.iter().filter(|file| file.relation.directory() == database);
            let mut catalogs = here.filter(|file| numbers.contains(&file.relation.number));
            catalogs.try_for_each(|file| bulk.bring_back_from(*file, 0))
        };
        bring_back(catalog_files::mapped(&directory))?;
        bring_back(catalog_files::listed(&directory, database)?)?;
    }
    Ok(())
}

/// Returns how far the copy may now be recovered.
fn bring_back_for_recovery(bulk: &mut Bulk) -> Result<Lsn> {
    let files = bulk.names();
    if files.is_empty() {
        return Ok(Lsn::MAX);
    }
    let Some(reads) = RecoveryReads::find(&bulk.root, bulk.version, &files)? else {
        files.into_iter().try_for_each(|file| bulk.bring_back_from(file, 0))?;
        return Ok(Lsn::MAX);
    };
    for file in files {
        if let Some(block) = reads.all_from(file.relation) {
            bulk.bring_back_from(file, block)?;
        }
    }
    reads.pages.iter().try_for_each(|(file, pages)| bulk.bring_back_pages(*file, pages))?;
    Ok(reads.end)
}

fn send(
    image: DirectoryImage,
    store: &mut dyn PartStore,
    progress: Progress,
) -> Result<Vec<usize>> {
    let (total, mut done) = (image.bytes(), 0);
    let (mut parts, mut values, mut bytes) = (Vec::new(), Vec::new(), 0);
    for entry in image {
        if bytes >= PART_BYTES {
            parts.push(store.put(std::mem::take(&mut values))?);
            done += std::mem::take(&mut bytes) as u64;
            progress(done, total.max(done + 1));
        }
        let (key, value) = entry?;
        bytes += value.len() + size_of_val(&key);
        values.push((key, value));
    }
    parts.push(store.put(values)?);
    progress(total, total);
    Ok(parts)
}
