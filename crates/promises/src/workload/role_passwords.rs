//! The client that logs in with a role's own password, changes that, and then tries the old one.

use std::sync::Arc;

use rand::Rng;
use silt_api::RotatePassword;
use silt_base::{ClusterVersion, Result};

use super::Client;
use super::session::Session;
use super::world::Branch;
use crate::record::{Operation, Trespass, now};

const PAUSE_MS: u64 = 3000;
const ROLE: &str = "reader";
/// Other refusals, such as that of a slow login, say nothing about the password.
const WRONG_PASSWORD: &str = "password authentication failed";

impl Client {
    pub async fn use_role_passwords(mut self) {
        let mut is_upgraded = false;
        while self.rest(PAUSE_MS * self.world.bulk.0).await {
            // By the next turn, every node has heard of it.
            if !is_upgraded {
                let version =
                    self.world.api.upgrade().await.map(|it| ClusterVersion(it.cluster_version));
                is_upgraded = version.is_ok_and(|version| version >= ClusterVersion::PRIMARIES);
                continue;
            }
            let main = self.tenant().main.clone();
            let Ok(branch) = self.fork(&main, None).await else { continue };
            let _ = self.change_passwords(&branch).await;
            self.delete(&branch).await;
        }
    }

    /// It ends at the first change whose outcome is unknown.
    async fn change_passwords(&mut self, branch: &Arc<Branch>) -> Result<()> {
        let world = self.world.clone();
        let change = async |sql: String| {
            let run = async { Session::connect(&world, &branch.url).await?.rows(&sql).await };
            world.attempt("set a role's password", run).await
        };
        let [old, new] = [(); 2].map(|()| format!("{:x}", self.random.random::<u64>()));
        change(format!("create role {ROLE} login password '{old}'")).await?;
        self.expect_login(branch, &old).await;
        change(format!("alter role {ROLE} password '{new}'")).await?;
        self.expect_refusal(branch, &old).await;
        self.expect_login(branch, &new).await;

        let wanted = RotatePassword { keep_roles: self.random.random() };
        let rotate = world.api.rotate_password_as(&self.tenant().name, &branch.name, wanted);
        let made = world.attempt("rotate", rotate).await?;
        let renewed = Branch::new(branch.id, made.name, made.url.unwrap_or_default());
        match wanted.keep_roles {
            true => self.expect_login(&renewed, &new).await,
            false => self.expect_refusal(&renewed, &new).await,
        }
        Ok(())
    }

    async fn expect_login(&self, branch: &Branch, password: &str) {
        let (start, world) = (now(), &self.world);
        let log_in = Session::connect_as(world, &branch.url, ROLE, password);
        let is_admitted = match world.attempt("log in as a role", log_in).await {
            Ok(_) => true,
            Err(error) if error.to_string().contains(WRONG_PASSWORD) => false,
            Err(_) => return,
        };
        world.record(start, Operation::RoleLogin { branch: branch.id, is_admitted });
    }

    async fn expect_refusal(&self, branch: &Branch, password: &str) {
        let log_in = Session::connect_as(&self.world, &branch.url, ROLE, password);
        self.world.trespass(branch.id, Trespass::OldRolePassword, log_in).await;
    }
}
