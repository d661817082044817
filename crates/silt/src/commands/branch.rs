//! `silt branch`.

use std::collections::{BTreeMap, HashSet};

use serde_json::json;
use silt_api::{
    At, Branch, CreateBranch, FIRST_BRANCH, RestoreBranch, UndeleteBranch, UpdateBranch,
};
use silt_base::{Error, ErrorKind, Result};

use super::arguments::{BranchAt, BranchPath, moment, seconds};
use super::deleted::{deleted_table, loss_note, show_deletion};
use crate::context::Context;
use crate::output::{cell, table, time};

/// Deeper branches are drawn at this depth, so that a long chain still fits a terminal.
const DRAWN_DEPTH_MAX: usize = 16;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Fork a branch, at its head or at a past moment
    #[command(after_help = "Example: silt branch create shop/pr-7 --from main --ttl 2h")]
    Create {
        #[command(flatten)]
        new: BranchAt,
        /// The branch to fork
        #[arg(long, value_name = "BRANCH", default_value = FIRST_BRANCH)]
        from: String,
        /// Delete the fork after this long
        #[arg(long, value_name = "DURATION", value_parser = seconds)]
        ttl: Option<u64>,
        /// Start its compute at once, and print only its URL
        #[arg(long)]
        start: bool,
    },
    /// Show a tenant's branches as a tree
    List {
        tenant: String,
        /// Show instead the deleted branches that can be undeleted
        #[arg(long)]
        deleted: bool,
    },
    /// Delete a branch; its children keep all that they read
    #[command(after_help = "\
A branch that was ever protected, or lived over an hour with no time to live, can be undeleted for a
day. Any other is gone at once.")]
    Delete {
        #[arg(value_name = "TENANT/BRANCH")]
        path: BranchPath,
        /// Succeed also if there is no such branch
        #[arg(long)]
        if_exists: bool,
        /// Delete it for good, at once
        #[arg(long)]
        purge: bool,
        /// Purge one that was deleted before, as `silt branch list --deleted` shows it
        #[arg(long, requires = "purge", conflicts_with = "if_exists")]
        id: Option<String>,
        /// Wait for standard input to close first; `silt run` leaves such a command as its watcher
        #[arg(long, hide = true)]
        after_input: bool,
    },
    /// Bring back a deleted branch, with its history and its URL
    Undelete {
        #[arg(value_name = "TENANT/BRANCH")]
        path: BranchPath,
        /// Another name, for when its own is taken
        #[arg(long = "as", value_name = "BRANCH")]
        name: Option<String>,
        /// Which one, as `silt branch list --deleted` shows it [default: the last of this name]
        #[arg(long)]
        id: Option<String>,
    },
    /// Keep a branch from being deleted, reset or given a time to live; `main` starts so
    Protect {
        #[arg(value_name = "TENANT/BRANCH")]
        path: BranchPath,
    },
    /// Let a protected branch be deleted, reset or given a time to live again
    Unprotect {
        #[arg(value_name = "TENANT/BRANCH")]
        path: BranchPath,
    },
    /// Replace a branch by a new fork of its parent's head, under the same URL
    Reset {
        #[arg(value_name = "TENANT/BRANCH")]
        path: BranchPath,
    },
    /// Take a branch back to a moment of its own past, keeping its present under another name
    Restore {
        #[arg(value_name = "TENANT/BRANCH")]
        path: BranchPath,
        /// A position like 0/16B3748, or a time like 2027-01-04T10:00:00Z (with no zone, it is in yours)
        #[arg(long, visible_alias = "to", value_name = "LSN|TIME", value_parser = moment)]
        at: At,
        /// The name for the present state [default: made from the branch's name]
        #[arg(long, value_name = "BRANCH")]
        keep_as: Option<String>,
    },
    /// Give a branch new passwords, which ends its sessions and voids its old URLs
    RotatePassword {
        #[arg(value_name = "TENANT/BRANCH")]
        path: BranchPath,
    },
    /// Set or remove the time after which a branch is deleted
    Expire {
        #[arg(value_name = "TENANT/BRANCH")]
        path: BranchPath,
        /// How long from now [default: never]
        #[arg(long, value_name = "DURATION", value_parser = seconds)]
        ttl: Option<u64>,
    },
    /// Store all that a branch has committed in object storage now
    Upload {
        #[arg(value_name = "TENANT/BRANCH")]
        path: BranchPath,
    },
    /// Free the history that has left the window and that no fork needs, now
    Cleanup {
        #[arg(value_name = "TENANT/BRANCH")]
        path: BranchPath,
    },
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, output) = (context.client()?, context.output);
        match self {
            Self::Create { new: BranchAt { path, at }, from, ttl, start } => {
                let from = within(&path.tenant, &from)?;
                let request = CreateBranch {
                    at,
                    ttl_seconds: ttl,
                    start,
                    ..CreateBranch::fork(&path.branch, from)
                };
                let branch = client.create_branch(&path.tenant, &request).await?;
                super::empty_tables::warn(&branch);
                if start {
                    let no_url = || Error::unavailable("the cluster has no gateway");
                    return output.show(&branch, branch.url.as_ref().ok_or_else(no_url)?);
                }
                output.show(
                    &branch,
                    format_args!("Created {path} from {from} at {}.", branch.forked_at),
                )
            }
            Self::List { tenant, deleted: true } => {
                let deleted = client.deleted_branches(&tenant).await?;
                output.show(&json!({ "branches": deleted }), deleted_table(&deleted))
            }
            Self::List { tenant, deleted: false } => {
                let branches = client.all_branches(&tenant, "").await?;
                output.show(&json!({ "branches": branches }), tree(&branches))
            }
            Self::Delete { path, if_exists, purge, id, after_input } => {
                if after_input {
                    return super::run::watch(&client, &path).await;
                }
                let outcome = match id {
                    Some(id) => client.purge_deleted_branch(&path.tenant, &path.branch, &id).await,
                    None => client.remove_branch(&path.tenant, &path.branch, purge).await,
                };
                match outcome {
                    Err(error) if if_exists && error.kind() == ErrorKind::NotFound => {
                        output.done(format_args!("There is no {path}."))
                    }
                    outcome => show_deletion(output, "branch", &path, outcome?),
                }
            }
            Self::Undelete { path, name, id } => {
                let request = UndeleteBranch { id, name };
                let branch = client.undelete_branch(&path.tenant, &path.branch, &request).await?;
                let (tenant, name) = (&branch.tenant, &branch.name);
                output.show(
                    &branch,
                    format_args!("Brought back {tenant}/{name}. It is not protected."),
                )
            }
            Self::Protect { path } => {
                let branch = client.set_protected(&path.tenant, &path.branch, true).await?;
                output.show(&branch, format_args!("{path} is protected."))
            }
            Self::Unprotect { path } => {
                let branch = client.set_protected(&path.tenant, &path.branch, false).await?;
                output.show(&branch, format_args!("{path} is not protected."))
            }
            Self::Reset { path } => {
                let branch = client.reset_branch(&path.tenant, &path.branch).await?;
                super::empty_tables::warn(&branch);
                output.show(&branch, format_args!("Reset {path} to {}.", branch.forked_at))
            }
            Self::Restore { path, at, keep_as } => {
                let request = RestoreBranch { at, keep_as };
                let restored = client.restore_branch(&path.tenant, &path.branch, &request).await?;
                super::empty_tables::warn(&restored.branch);
                let kept = &restored.kept.name;
                let loss = loss_note(restored.kept.lost_unlogged_rows);
                let text = format!("Restored {path} to {at}. Its old state is {kept}.{loss}");
                output.show(&restored, text)
            }
            Self::RotatePassword { path } => {
                let branch = client.rotate_password(&path.tenant, &path.branch).await?;
                let loss = loss_note(branch.lost_unlogged_rows);
                output.show(
                    &branch,
                    format_args!("Changed. `silt url {path}` gives the new URL.{loss}"),
                )
            }
            Self::Expire { path, ttl } => {
                let request = UpdateBranch::expire_after(ttl);
                let branch = client.update_branch(&path.tenant, &path.branch, &request).await?;
                let when = branch.expires_at.map_or("never".to_owned(), time);
                output.show(&branch, format_args!("{path} expires: {when}."))
            }
            Self::Upload { path } => {
                let uploaded = client.upload(&path.tenant, &path.branch).await?;
                output.show(&uploaded, format_args!("Uploaded {path} up to {}.", uploaded.lsn))
            }
            Self::Cleanup { path } => {
                let kept = super::storage::clean_with_progress(&client, &path).await?;
                let (horizon, points) = (kept.horizon, kept.points);
                let text =
                    format!("{path} keeps all from {horizon} on, and {points} earlier points.");
                output.show(&kept, text)
            }
        }
    }
}

/// Reads `branch` or `tenant/branch`.
fn within<'a>(tenant: &str, name: &'a str) -> Result<&'a str> {
    match name.split_once('/') {
        None => Ok(name),
        Some((named, branch)) if named == tenant => Ok(branch),
        Some(_) => Err(Error::invalid("a branch can only fork from its own tenant")),
    }
}

/// Each branch under its parent. One whose parent is gone stands at the top.
fn tree(branches: &[Branch]) -> String {
    let names: HashSet<_> = branches.iter().map(|branch| branch.name.as_str()).collect();
    let mut children = BTreeMap::<_, Vec<_>>::new();
    for branch in branches {
        let parent = branch.parent.as_deref().filter(|parent| names.contains(parent));
        children.entry(parent).or_default().push(branch);
    }
    let mut rows = Vec::new();
    // Names are reused, so parents can form a cycle that no top branch leads to.
    while let Some((_, tops)) = children.pop_first() {
        let mut pending: Vec<_> = tops.into_iter().rev().map(|branch| (branch, 0)).collect();
        while let Some((branch, depth)) = pending.pop() {
            let indent = "  ".repeat(DRAWN_DEPTH_MAX.min(depth).saturating_sub(1));
            let twig = if depth == 0 { "" } else { "└ " };
            rows.push([
                format!("{indent}{twig}{}", branch.name),
                branch.forked_at.to_string(),
                time(branch.created_at),
                if branch.protected {
                    "protected".into()
                } else {
                    cell(branch.expires_at.map(time))
                },
            ]);
            let own = children.remove(&Some(&branch.name)).unwrap_or_default();
            pending.extend(own.into_iter().rev().map(|child| (child, depth + 1)));
        }
    }
    table(["NAME", "FORKED AT", "CREATED", "EXPIRES"], rows)
}
