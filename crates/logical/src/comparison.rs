//! Compares the catalog of a rehearsal with the source's. A statement that succeeds may still have
//! made something else, and `pg_dump` passes over some objects in silence.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use serde::Deserialize;
use silt_base::Result;

use crate::connection::Session;
use crate::plan::{Omission, Plan};
use crate::step::{Phase, Step};

/// The OIDs of an object's catalog, and of its row there.
pub type ObjectId = [u32; 2];

/// The kinds that hold data.
const STORES: [&str; 3] = ["table", "sequence", "materialized view"];
const ROUTINES: [&str; 2] = ["function", "procedure"];
/// The kinds whose lack gives an error, and never another answer.
const DISPENSABLE: [&str; 4] = ["extension", "foreign table", "function", "procedure"];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Aspect {
    Owner,
    Privilege,
    Call,
    Shape,
    /// Of columns. A table that inherits one has it before its own, however late it was added.
    Order,
    /// Of `app`, which the source need not have.
    Limit,
    Version,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
struct Fact {
    aspect: Aspect,
    /// The owner, or the grantee.
    role: Option<String>,
    text: String,
}

#[derive(Deserialize)]
struct Object {
    id: ObjectId,
    kind: String,
    identity: String,
    /// That, as every version of Postgres spells it.
    key: String,
    /// The one that it is a member of.
    extension: Option<String>,
    /// What it would be dropped with.
    part_of: Vec<ObjectId>,
    facts: BTreeSet<Fact>,
}

impl Object {
    fn owner(&self) -> Option<&str> {
        self.facts.iter().find(|it| it.aspect == Aspect::Owner)?.role.as_deref()
    }

    /// A function's name, and how many arguments it has.
    fn call(&self) -> Option<(&str, usize)> {
        let (name, arguments) =
            self.key.split_once('(').filter(|_| ROUTINES.contains(&&*self.kind))?;
        Some((name, arguments.split([',', ')']).filter(|it| !it.is_empty()).count()))
    }

    fn omission(&self, prefix: &str, why: &str, is_essential: bool) -> Omission {
        let what = format!("{prefix}{} {}", self.kind, self.identity);
        Omission { is_essential, ..Omission::new(&what, why) }
    }
}

pub struct Objects(Vec<Object>);

#[derive(Default)]
pub struct Differences {
    pub omissions: Vec<Omission>,
    /// Members of extensions that `CREATE EXTENSION` does not make.
    pub strays: Vec<ObjectId>,
    /// The OIDs of what calls another function than in the source, each with that in words.
    pub rebound: Vec<(u32, String)>,
}

impl Objects {
    pub async fn of(session: &Session) -> Result<Self> {
        session.rows(include_str!("sql/objects.sql")).await.map(Self)
    }

    fn by_name(&self) -> HashMap<(&str, &str), &Object> {
        self.0.iter().map(|it| ((&*it.kind, &*it.key), it)).collect()
    }

    /// Makes `strays` members of their extensions again.
    pub fn memberships(&self, strays: &BTreeSet<ObjectId>) -> impl Iterator<Item = Step> {
        self.0.iter().filter(|it| strays.contains(&it.id)).filter_map(|it| {
            let (object, extension) =
                (format!("{} {}", it.kind, it.identity), it.extension.as_ref()?);
            let what = format!("the membership of {object} in extension {extension}");
            Some(Step::new(
                Phase::AfterKeys,
                what,
                format!("ALTER EXTENSION {extension} ADD {object}"),
            ))
        })
    }
}

impl Plan {
    /// How `copy` differs from the source. The OIDs in `named` are known to be missing.
    pub(crate) fn compare(&self, copy: &Objects, named: &HashSet<u32>) -> Differences {
        let (originals, copies) = (self.objects.by_name(), copy.by_name());
        let copy_of = |it: &Object| copies.get(&(&*it.kind, &*it.key)).map(|it| it.id);
        let missing = self.objects.0.iter().filter(|it| copy_of(it).is_none()).map(|it| it.id);
        let missing = HashSet::<_>::from_iter(missing);
        let (mut found, mut tables) = (Differences::default(), BTreeMap::<_, Vec<&str>>::new());
        for object in &self.objects.0 {
            let (kind, is_named) = (&*object.kind, named.contains(&object.id[1]));
            if let Some(copy) = copies.get(&(kind, &*object.key)) {
                let is_of_extension = copy.extension.is_some() && !self.strays.contains(&object.id);
                found.compare(object, copy, is_of_extension, &self.snapshot.roles.superusers);
            } else if let Some(extension) = object.extension.as_deref().filter(|_| !is_named) {
                let [theirs, ours] = [&originals, &copies]
                    .map(|all| Some(&all.get(&("extension", extension))?.facts));
                // Another version may lack a function or a type by right.
                let is_stray = ours.is_some() && (ours == theirs || STORES.contains(&kind));
                found.strays.extend(is_stray.then_some(object.id));
                if ours.is_some() {
                    let why = format!("it belongs to extension {extension}, which lacks it here");
                    let is_essential = is_stray && !DISPENSABLE.contains(&kind);
                    found.omissions.push(object.omission("", &why, is_essential));
                } else if kind == "table" {
                    tables.entry(extension).or_default().push(&object.identity);
                }
            } else if !is_named && !object.part_of.iter().any(|it| missing.contains(it)) {
                let why = "the source's definitions do not make it";
                found.omissions.push(object.omission("", why, !DISPENSABLE.contains(&kind)));
            }
        }
        // No catalog has the calls in an application, or in a body that is a string.
        let calls = HashSet::<_>::from_iter(copy.0.iter().filter_map(Object::call));
        let lost =
            self.objects.0.iter().filter(|it| missing.contains(&it.id) && it.extension.is_none());
        for function in lost.filter(|it| it.call().is_some_and(|call| calls.contains(&call))) {
            found.omissions.push(function.omission(
                "the calls of ",
                "they may find another overload",
                true,
            ));
        }
        found.omissions.extend(tables.iter().map(|(extension, tables)| {
            Omission::new(&format!("the tables of extension {extension}"), &tables.join(", "))
        }));
        found
    }
}

impl Differences {
    fn compare(
        &mut self,
        original: &Object,
        copy: &Object,
        is_of_extension: bool,
        superusers: &[String],
    ) {
        let matters = |fact: &&Fact| match (fact.aspect, fact.role.as_deref()) {
            (Aspect::Owner, _) => !is_of_extension,
            // A superuser needs no grant, and gets some when it is demoted.
            (Aspect::Privilege, Some(role)) => {
                let is_owner = [original, copy].iter().any(|it| it.owner() == Some(role));
                !(superusers.iter().any(|it| it == role)
                    || is_owner && original.owner() != copy.owner())
            }
            (Aspect::Call | Aspect::Order, _) => !is_of_extension,
            _ => true,
        };
        let lost = Vec::from_iter(original.facts.difference(&copy.facts).filter(matters));
        let mut gained = Vec::from_iter(copy.facts.difference(&original.facts).filter(matters));
        gained.retain(|it| it.aspect != Aspect::Limit);
        let clauses = [("lack", &lost), ("have", &gained)].map(|(verb, facts)| {
            let list = Vec::from_iter(facts.iter().map(|it| &*it.text)).join(", ");
            (!facts.is_empty()).then(|| format!("{verb} {list}"))
        });
        let clauses = Vec::from_iter(clauses.into_iter().flatten());
        if clauses.is_empty() {
            return;
        }
        let why = format!("its copy would {}", clauses.join(", and "));
        let is_essential = !is_of_extension
            && (lost.iter().chain(&gained))
                .any(|it| !matches!(it.aspect, Aspect::Order | Aspect::Version));
        self.omissions.push(original.omission("a part of ", &why, is_essential));
        if gained.iter().any(|it| it.aspect == Aspect::Call) {
            self.rebound.push((original.id[1], why));
        }
    }
}
