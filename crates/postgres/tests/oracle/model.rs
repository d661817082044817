//! Every relation page of a cluster, kept in memory and changed only by Silt's replay.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};

use silt_base::{Lsn, Result, Value};
use silt_postgres::page::{PAGE_BYTES, Page};
use silt_postgres::redo::{self, Translator, visibility};
use silt_postgres::wal::record::{Manager, Record};
use silt_postgres::{Fork, PageId, RelationFile};

const TRUNCATE_RELATION: (Manager, u8) = (Manager::Storage, 0x20);
const COPY_DATABASE: (Manager, u8) = (Manager::Database, 0x00);
const DEFAULT_TABLESPACE: u32 = 1663;
const GLOBAL_TABLESPACE: u32 = 1664;

type Pages = HashMap<u32, Box<Page>>;

#[derive(Default)]
pub struct Model {
    forks: HashMap<(RelationFile, Fork), Pages>,
    translator: Translator,
}

impl Model {
    pub fn of_directory(directory: &Path) -> Self {
        let mut model = Self::default();
        for file in RelationPath::all_in(directory) {
            let pages = (0..).zip(file.read().into_iter().map(Box::new)).collect();
            model.forks.insert((file.relation, file.fork), pages);
        }
        model
    }

    pub fn page(&self, id: PageId) -> &Page {
        let page = self.forks.get(&(id.relation, id.fork)).and_then(|pages| pages.get(&id.block));
        page.map_or(&Page::ZEROED, |page| page)
    }

    pub fn set_page(&mut self, id: PageId, page: Page) {
        self.forks.entry((id.relation, id.fork)).or_default().insert(id.block, Box::new(page));
    }

    /// One more than the last block that the fork has.
    pub fn length(&self, relation: RelationFile, fork: Fork) -> u32 {
        let last = self.forks.get(&(relation, fork)).and_then(|pages| pages.keys().max());
        last.map_or(0, |block| block + 1)
    }

    pub fn apply(&mut self, record: &Record, position: Lsn) -> Result<()> {
        let field = |index: usize| u32::from_le_bytes(record.main.as_chunks().0[index]);
        match (record.manager, record.operation) {
            TRUNCATE_RELATION => {
                let (tablespace, database, number) = (field(1), field(2), field(3));
                self.truncate(RelationFile { tablespace, database, number }, field(0), field(4))?;
            }
            COPY_DATABASE => self.copy_database((field(3), field(2)), (field(1), field(0))),
            _ => {}
        }
        let changes: Vec<_> = self.translator.translate(record)?.collect();
        changes.into_iter().try_for_each(|(id, value)| self.change(id, position, value))
    }

    fn change(&mut self, id: PageId, position: Lsn, value: Value) -> Result<()> {
        let pages = self.forks.entry((id.relation, id.fork)).or_default();
        let page = pages.entry(id.block).or_insert_with(|| Box::new(Page::ZEROED));
        match value {
            Value::Delta(delta) => redo::apply(page, position, &delta),
            Value::Seed(delta) => {
                **page = Page::ZEROED;
                redo::apply(page, position, &delta)
            }
            Value::Image(_) => panic!("a record yields only deltas and seeds"),
        }
        .map_err(|error| error.context(id))
    }

    fn truncate(&mut self, relation: RelationFile, blocks: u32, forks: u32) -> Result<()> {
        let mut shorten = |fork, length| {
            self.forks.entry((relation, fork)).or_default().retain(|block, _| *block < length);
        };
        if forks & 1 != 0 {
            shorten(Fork::Main, blocks);
        }
        if forks & 2 != 0 {
            shorten(Fork::Visibility, visibility::pages_for(blocks));
            if let Some((block, value)) = visibility::truncate(blocks)
                && block < self.length(relation, Fork::Visibility)
            {
                self.change(PageId { relation, fork: Fork::Visibility, block }, Lsn::ZERO, value)?;
            }
        }
        Ok(())
    }

    /// Each place is a tablespace and a database.
    fn copy_database(&mut self, from: (u32, u32), to: (u32, u32)) {
        self.forks.retain(|(file, _), _| (file.tablespace, file.database) != to);
        let copy = |(&(file, fork), pages): (&(RelationFile, Fork), &Pages)| {
            let copied = RelationFile { tablespace: to.0, database: to.1, ..file };
            ((file.tablespace, file.database) == from).then(|| ((copied, fork), pages.clone()))
        };
        let copies: Vec<_> = self.forks.iter().filter_map(copy).collect();
        self.forks.extend(copies);
    }
}

/// The file of a fork that the log describes. The workloads keep every fork under a gigabyte.
pub struct RelationPath {
    pub relation: RelationFile,
    pub fork: Fork,
    path: PathBuf,
}

impl RelationPath {
    pub fn all_in(directory: &Path) -> Vec<Self> {
        let databases_in = |tablespace: u32, path: PathBuf| {
            let databases = children(&path).into_iter();
            databases.filter_map(move |(name, path)| Some((tablespace, name.parse().ok()?, path)))
        };
        let mut databases = vec![(GLOBAL_TABLESPACE, 0, directory.join("global"))];
        databases.extend(databases_in(DEFAULT_TABLESPACE, directory.join("base")));
        for (name, path) in children(&directory.join("pg_tblspc")) {
            for (_version, path) in children(&path) {
                databases.extend(databases_in(name.parse().unwrap(), path));
            }
        }
        let files_of = |(tablespace, database, path): (u32, u32, PathBuf)| {
            let files = children(&path).into_iter();
            files.filter_map(move |(name, path)| Self::parse(tablespace, database, &name, path))
        };
        databases.into_iter().flat_map(files_of).collect()
    }

    fn parse(tablespace: u32, database: u32, name: &str, path: PathBuf) -> Option<Self> {
        let (number, fork) = [Fork::Main, Fork::Visibility, Fork::Init]
            .into_iter()
            .find_map(|fork| Some((name.strip_suffix(fork.suffix())?.parse().ok()?, fork)))?;
        let is_unlogged =
            fork != Fork::Init && path.with_file_name(format!("{number}_init")).exists();
        let relation = RelationFile { tablespace, database, number };
        (!is_unlogged).then_some(Self { relation, fork, path })
    }

    pub fn read(&self) -> Vec<Page> {
        let bytes = fs::read(&self.path).unwrap();
        bytes.chunks(PAGE_BYTES).map(|page| Page::from_bytes(page).unwrap()).collect()
    }

    pub fn page_id(&self, block: u32) -> PageId {
        PageId { relation: self.relation, fork: self.fork, block }
    }
}

fn children(directory: &Path) -> Vec<(String, PathBuf)> {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries.map(|entry| (entry.file_name().into_string().unwrap(), entry.path())).collect()
}
