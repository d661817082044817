//! A source that has been copied, recovered and sanitized, and that a later process can read again.

use std::fs::Permissions;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use silt_base::{Context, Error, ErrorKind, PostgresVersion, Result};

use super::contents::{Values, paths_read};
use super::copy::FileVersion;
use super::placeholders::{Originals, Placeholders};
use super::recovery_reads::RecoveryReads;
use super::settings::ServerSettings;
use super::snapshot::Snapshot;
use super::source::copy_directory;
use super::staging::StagingDirectory;
use super::tree::Tree;
use super::{
    DirectoryImage, Omission, Progress, Sanitizer, Source, Stash, adoption, lost_rows,
    side_by_side, tablespaces, visibility_maps,
};

/// Rises with each change to how a copy is checked or prepared, so that no earlier one is resumed.
const PREPARATION: u32 = 6;

/// What the user can say of a source.
#[derive(Clone, Default)]
pub struct CopyOptions {
    /// The database for the tenant's URLs.
    pub database: Option<String>,
    /// The `postgresql.conf` of a data directory.
    pub config_file: Option<PathBuf>,
}

/// A private copy of a source, with Silt's roles and without the source's privileges and secrets.
#[derive(Clone, Serialize, Deserialize)]
pub struct PreparedCopy {
    pub postgres: PostgresVersion,
    /// The database for the tenant's URLs.
    pub database: String,
    /// Each privilege, secret or stray segment that was left behind.
    pub removed: Vec<String>,
    /// The settings and the unlogged rows that it lacks.
    #[serde(default)]
    pub omissions: Vec<Omission>,
    #[serde(default)]
    preparation: u32,
    wanted_database: Option<String>,
    data: PathBuf,
    originals: Originals,
    source_fingerprint: u64,
    fingerprint: u64,
}

/// Where the copy is made from.
enum Files<'a> {
    Directory(&'a Path),
    Snapshot(Snapshot<'a>),
}

impl PreparedCopy {
    /// Makes it under `work_directory`, where it stays. Its bootstrap superuser is called `superuser`.
    /// The large files of a running server go to `stash`, if there is one.
    pub fn make(
        source: &Source,
        options: &CopyOptions,
        superuser: &'static str,
        work_directory: &Path,
        stash: Option<&dyn Stash>,
        progress: Progress,
    ) -> Result<(Self, DirectoryImage)> {
        let (database, config_file) = (options.database.as_deref(), options.config_file.as_deref());
        let postgres = source.version()?;
        let source_fingerprint = source.fingerprint(postgres, config_file)?;
        let mut placeholders = Placeholders::default();
        let mut files = match source {
            Source::Directory(directory) => Files::Directory(directory),
            Source::Server(it) => {
                Files::Snapshot(Snapshot::take(it, postgres, work_directory, stash, progress)?)
            }
        };
        let (staging, ((databases, removed), omissions)) = loop {
            let mut staging = StagingDirectory::for_source(work_directory, postgres)?;
            let (settings, was_standby) = match &mut files {
                Files::Directory(it) => {
                    copy_directory(it, &staging, &mut placeholders, progress)
                        .and_then(|()| RecoveryReads::check_backup(&staging.data(), postgres))
                        .context(it.display())?;
                    (ServerSettings::of_directory(it, config_file)?, false)
                }
                Files::Snapshot(it) => {
                    it.copy(&staging.data(), &mut placeholders)?;
                    (it.settings.clone(), it.is_of_standby)
                }
            };
            staging.originals = placeholders.originals.clone();
            tablespaces::keep_inside(&staging.data(), postgres)?;
            let mut sanitizer = Sanitizer::new(work_directory, postgres, superuser)?;
            let adopted = adoption::adopt(&staging, was_standby, &mut sanitizer);
            let adopted = adopted.and_then(|adopted| {
                Ok((
                    adopted,
                    [settings.store(&staging)?, lost_rows::in_copy(source, &staging)?].concat(),
                ))
            });
            // That voids a refusal too.
            if !placeholders.were_used()? {
                break (staging, adopted?);
            }
        };

        let landed = match files {
            Files::Directory(_) => None,
            Files::Snapshot(it) => {
                let landed = it.landed.clone();
                it.keep(&staging.originals).map(|()| Some(landed))?
            }
        };
        let image = DirectoryImage::with_originals(&staging.data(), &staging.originals)?;
        visibility_maps::clear_stale_bits(&image, postgres)?;
        delete_what_is_not_read(&image.tree, work_directory)?;
        let copy = Self {
            postgres,
            database: adoption::choose_database(databases, database, landed.as_deref())?,
            removed,
            omissions,
            preparation: PREPARATION,
            wanted_database: database.map(String::from),
            source_fingerprint,
            fingerprint: fingerprint(&image)?,
            data: staging.keep(),
            originals: placeholders.originals,
        };
        sync(&image)?;
        Ok((copy, image))
    }

    /// Gives the very image that [`Self::make`] gave, if that was for the same arguments. Otherwise
    /// it fails with a conflict that says what has changed, or as unavailable if the source is away.
    pub fn reopen(&self, source: &Source, options: &CopyOptions) -> Result<DirectoryImage> {
        if self.preparation != PREPARATION {
            return Err(Error::conflict("another release has prepared the copy"));
        }
        if options.database != self.wanted_database {
            return Err(Error::conflict("another database was asked for"));
        }
        let now = source
            .version()
            .and_then(|version| source.fingerprint(version, options.config_file.as_deref()));
        let now = now.map_err(|error| match error.kind() {
            ErrorKind::Conflict => error,
            _ => Error::unavailable(format_args!("cannot tell if the source has changed: {error}")),
        })?;
        if now != self.source_fingerprint {
            return Err(Error::conflict("the source has changed"));
        }
        let image = DirectoryImage::with_originals(&self.data, &self.originals).ok();
        image
            .filter(|image| fingerprint(image) == Ok(self.fingerprint))
            .ok_or_else(|| Error::conflict("the copy or this program has changed"))
    }
}

/// The copy may stay for long, and nothing has sanitized its WAL or the texts of statements that
/// `pg_stat_statements` saved.
fn delete_what_is_not_read(tree: &Tree, work_directory: &Path) -> Result<()> {
    // The source's code cannot replace a part of this path with a link.
    let private = Permissions::from_mode(0o700);
    let trash = tempfile::Builder::new().permissions(private).tempdir_in(work_directory)?;
    for name in tree.names(".")? {
        if !paths_read().any(|path| Path::new(path).starts_with(&name)) {
            tree.rename(&name, trash.path().join(&name))?;
        }
    }
    Ok(trash.close()?)
}

/// Differs if any piece would have other keys or values.
fn fingerprint(image: &DirectoryImage) -> Result<u64> {
    let mut hasher = DefaultHasher::new();
    // A later release may remove more.
    env!("CARGO_PKG_VERSION").hash(&mut hasher);
    for (number, piece) in image.pieces().iter().enumerate() {
        for (key, values) in piece.sources.as_slice() {
            (number, key, values).hash(&mut hasher);
            if let Values::File { path, .. } = values {
                FileVersion::of(&image.tree.file(path)?.metadata()?).hash(&mut hasher);
                if let Some(stashed) = image.tree.originals.stashed(path) {
                    FileVersion::of(&std::fs::metadata(&stashed.notes)?).hash(&mut hasher);
                }
            }
        }
    }
    Ok(hasher.finish())
}

/// A loss of power could otherwise take a file's pages and leave its times. Whatever else it takes
/// shows in the fingerprint.
fn sync(image: &DirectoryImage) -> Result<()> {
    side_by_side(image.sources.as_slice(), |(_, values)| match values {
        Values::File { path, .. } if !image.tree.originals.contains(path) => {
            Ok(image.tree.file(path)?.sync_all()?)
        }
        _ => Ok(()),
    })
}
