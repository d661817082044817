//! The names in a mount. Stored files enter the tree only when Postgres first asks for them.

use std::collections::{BTreeMap, HashMap, HashSet};

use fuser::Errno;
use silt_base::{Lsn, Result};
use silt_postgres::Fork;
use silt_postgres::directory::{Batch, PagedFile, RelationPath, SmallFile};
use silt_postgres::wal;

use super::file::{Base, File};
use super::scratch::{Epoch, Scratch};

pub const LOG_DIRECTORY: &str = "pg_wal";

/// Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Inode(pub u64);

impl Inode {
    pub const ROOT: Self = Self(1);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Directory,
    File,
    /// A segment of the log, which begins at this position and has no content in the tree.
    Segment(Lsn),
}

#[derive(Clone, Copy, Debug)]
pub struct Attributes {
    pub inode: Inode,
    pub kind: Kind,
    pub length: u64,
}

pub type Listing = Vec<(String, Attributes)>;

enum Content {
    Directory(Directory),
    File(File),
    Segment(Lsn),
}

/// Lives while it has a name or the kernel remembers it.
struct Node {
    /// Relative to the mount; `None` once unlinked.
    path: Option<String>,
    remembered: u64,
    content: Content,
}

/// Invariant: storage is asked about a batch at most until Postgres could first have changed it.
/// So what storage says holds at every floor, and a removed name never comes back.
#[derive(Default)]
struct Directory {
    entries: BTreeMap<String, Inode>,
    /// The batches that storage has answered for; `None` once `entries` is complete.
    settled: Option<HashSet<Batch>>,
}

pub struct Tree {
    nodes: HashMap<Inode, Node>,
    last_inode: u64,
    pub scratch: Scratch,
}

impl Tree {
    /// `directories` are those that storage has, parents first.
    pub fn new(scratch: Scratch, directories: &[String], files: Vec<SmallFile>) -> Self {
        let content = Content::Directory(Directory::default());
        let root = Node { path: Some(String::new()), remembered: 1, content };
        let mut tree = Self { nodes: [(Inode::ROOT, root)].into(), last_inode: 1, scratch };
        for path in directories {
            let settled = (!path.starts_with(LOG_DIRECTORY)).then(HashSet::new);
            tree.plant(path, Content::Directory(Directory { settled, ..Directory::default() }));
        }
        for file in files.into_iter().filter(|file| !file.path.starts_with(LOG_DIRECTORY)) {
            let content = File::new(Base::Pieces(file.pieces), file.length, false);
            tree.plant(&file.path, Content::File(content));
        }
        tree
    }

    fn plant(&mut self, path: &str, content: Content) {
        let mut names = path.split('/');
        let name = names.next_back().unwrap_or(path);
        if let Ok(parent) = names.try_fold(Inode::ROOT, |parent, name| self.child(parent, name)) {
            let _ = self.add(parent, name, content);
        }
    }

    /// The path to ask storage about before `name` can be looked up, if there is one.
    pub fn unsettled_path(&self, parent: Inode, name: &str) -> Option<String> {
        let settled = self.directory(parent).ok()?.settled.as_ref()?;
        let path = self.join(parent, name);
        (!settled.contains(&Batch::of(&path)?)).then_some(path)
    }

    /// The path to have storage list before `directory` can be listed, if there is one.
    pub fn unlisted_path(&self, directory: Inode) -> Option<String> {
        self.directory(directory).ok()?.settled.as_ref().and(self.path(directory))
    }

    /// Takes storage's answer about the batch of `name`, or with `None` about the whole directory.
    pub fn settle(&mut self, parent: Inode, name: Option<&str>, stored: Vec<PagedFile>) {
        let Some(mut settled) = self.directory_mut(parent).ok().and_then(|it| it.settled.take())
        else {
            return;
        };
        for file in stored {
            let path = self.join(parent, &file.name);
            if Batch::of(&path).is_some_and(|batch| !settled.contains(&batch)) {
                let is_logged = logged_path(&path).is_some();
                let content = File::new(Base::Stored(file.first), file.length, is_logged);
                let _ = self.add(parent, &file.name, Content::File(content));
            }
        }
        let path = name.map(|name| self.join(parent, name));
        if let (Some(path), Ok(directory)) = (path, self.directory_mut(parent)) {
            settled.extend(Batch::of(&path));
            directory.settled = Some(settled);
        }
    }

    /// Every segment of the log exists when asked for, which spares Postgres creating it.
    pub fn look_up(&mut self, parent: Inode, name: &str) -> Result<Attributes, Errno> {
        let inode = match (self.child(parent, name), wal::segment_start(name)) {
            (Err(_), Some(start)) if self.path(parent).as_deref() == Some(LOG_DIRECTORY) => {
                self.add(parent, name, Content::Segment(start))?
            }
            (found, _) => found?,
        };
        self.node_mut(inode)?.remembered += 1;
        self.attributes(inode)
    }

    pub fn forget(&mut self, inode: Inode, times: u64) {
        if let Ok(node) = self.node_mut(inode) {
            node.remembered = node.remembered.saturating_sub(times);
            self.collect(inode);
        }
    }

    pub fn attributes(&self, inode: Inode) -> Result<Attributes, Errno> {
        let (kind, length) = match &self.nodes.get(&inode).ok_or(Errno::ENOENT)?.content {
            Content::Directory(_) => (Kind::Directory, 0),
            Content::File(file) => (Kind::File, file.length()),
            Content::Segment(start) => (Kind::Segment(*start), wal::SEGMENT_BYTES),
        };
        Ok(Attributes { inode, kind, length })
    }

    pub fn path(&self, inode: Inode) -> Option<String> {
        self.nodes.get(&inode)?.path.clone()
    }

    pub fn list(&self, directory: Inode) -> Result<Listing, Errno> {
        let entries = self.directory(directory)?.entries.iter();
        entries.map(|(name, &inode)| Ok((name.clone(), self.attributes(inode)?))).collect()
    }

    pub fn create_file(&mut self, parent: Inode, name: &str) -> Result<Attributes, Errno> {
        let file = match logged_path(&self.join(parent, name)) {
            Some(path) => File::new(Base::Stored(path.page_at(0).key()), 0, true),
            None => File::default(),
        };
        self.add(parent, name, Content::File(file))?;
        self.look_up(parent, name)
    }

    pub fn create_directory(&mut self, parent: Inode, name: &str) -> Result<Attributes, Errno> {
        self.add(parent, name, Content::Directory(Directory::default()))?;
        self.look_up(parent, name)
    }

    /// A directory must have been listed, and be empty.
    pub fn remove(&mut self, parent: Inode, name: &str) -> Result<(), Errno> {
        let inode = self.child(parent, name)?;
        if self.directory(inode).is_ok_and(|it| it.settled.is_some() || !it.entries.is_empty()) {
            return Err(Errno::ENOTEMPTY);
        }
        self.directory_mut(parent)?.entries.remove(name);
        self.node_mut(inode)?.path = None;
        if let Ok((file, scratch)) = self.file(inode) {
            file.keep_all(scratch);
        }
        self.collect(inode);
        Ok(())
    }

    /// Postgres renames only small files of its own, so nothing that storage names may be moved.
    pub fn rename(&mut self, from: (Inode, &str), to: (Inode, &str)) -> Result<(), Errno> {
        let inode = self.child(from.0, from.1)?;
        let path = self.join(to.0, to.1);
        let is_relation = |path: &str| RelationPath::parse(path).is_some();
        if self.file(inode).is_err()
            || is_relation(&self.join(from.0, from.1))
            || is_relation(&path)
        {
            return Err(Errno::EPERM);
        }
        if self.child(to.0, to.1).is_ok() {
            self.remove(to.0, to.1)?;
        }
        self.directory_mut(to.0)?.entries.insert(to.1.into(), inode);
        self.directory_mut(from.0)?.entries.remove(from.1);
        self.node_mut(inode)?.path = Some(path);
        Ok(())
    }

    pub fn file(&mut self, inode: Inode) -> Result<(&mut File, &mut Scratch), Errno> {
        match &mut self.nodes.get_mut(&inode).ok_or(Errno::ENOENT)?.content {
            Content::File(file) => Ok((file, &mut self.scratch)),
            _ => Err(Errno::EINVAL),
        }
    }

    /// Drops the pages last written before `epoch`, and returns their number.
    ///
    /// Every transaction that made such a page has ended, so an unlogged relation among them has
    /// its init fork by now.
    pub fn drop_before(&mut self, epoch: Epoch) -> u64 {
        let unlogged: HashSet<_> = (self.nodes.values())
            .filter_map(|node| node.path.as_deref().filter(|it| it.ends_with(Fork::Init.suffix())))
            .filter_map(|path| Some(RelationPath::parse(path)?.relation))
            .collect();
        let mut dropped = 0;
        for node in self.nodes.values_mut() {
            let (Content::File(file), Some(path)) = (&mut node.content, &node.path) else {
                continue;
            };
            if RelationPath::parse(path).is_some_and(|path| unlogged.contains(&path.relation)) {
                file.keep_all(&mut self.scratch);
            }
            dropped += file.drop_before(&mut self.scratch, epoch);
        }
        dropped
    }

    fn add(&mut self, parent: Inode, name: &str, content: Content) -> Result<Inode, Errno> {
        let inode = Inode(self.last_inode + 1);
        let entries = &mut self.directory_mut(parent)?.entries;
        if entries.contains_key(name) {
            return Err(Errno::EEXIST);
        }
        entries.insert(name.into(), inode);
        self.last_inode = inode.0;
        let path = Some(self.join(parent, name));
        self.nodes.insert(inode, Node { path, remembered: 0, content });
        Ok(inode)
    }

    fn collect(&mut self, inode: Inode) {
        if self.nodes.get(&inode).is_some_and(|node| node.path.is_none() && node.remembered == 0)
            && let Some(Node { content: Content::File(file), .. }) = self.nodes.remove(&inode)
        {
            file.release(&mut self.scratch);
        }
    }

    pub fn join(&self, parent: Inode, name: &str) -> String {
        match self.nodes.get(&parent).and_then(|node| node.path.as_deref()) {
            None | Some("") => name.into(),
            Some(parent) => format!("{parent}/{name}"),
        }
    }

    fn child(&self, parent: Inode, name: &str) -> Result<Inode, Errno> {
        self.directory(parent)?.entries.get(name).copied().ok_or(Errno::ENOENT)
    }

    fn node_mut(&mut self, inode: Inode) -> Result<&mut Node, Errno> {
        self.nodes.get_mut(&inode).ok_or(Errno::ENOENT)
    }

    fn directory(&self, inode: Inode) -> Result<&Directory, Errno> {
        match &self.nodes.get(&inode).ok_or(Errno::ENOENT)?.content {
            Content::Directory(directory) => Ok(directory),
            _ => Err(Errno::ENOTDIR),
        }
    }

    fn directory_mut(&mut self, inode: Inode) -> Result<&mut Directory, Errno> {
        match &mut self.node_mut(inode)?.content {
            Content::Directory(directory) => Ok(directory),
            _ => Err(Errno::ENOTDIR),
        }
    }
}

/// The relation file at `path`, if it is of a fork whose every change is in the log.
fn logged_path(path: &str) -> Option<RelationPath> {
    RelationPath::parse(path).filter(|path| matches!(path.fork, Fork::Main | Fork::Visibility))
}
