//! Gives the copy's roles the attributes and memberships that only a superuser can give.
//!
//! `app` makes the roles, and joins each for the load. Before materialized views are filled, a
//! superuser applies the rule of [`silt_postgres::image::roles`]. That session is with another database,
//! and is sent only numbers, so it runs none of the source's code.

use std::collections::HashMap;

use postgres_protocol::escape::escape_literal;
use serde::Deserialize;
use serde_json::json;
use silt_base::{Context, Result};
use silt_postgres::image::roles::{
    ADMIN_IS_TAKEN, ADMIN_ROLE, APP_IS_USED, APP_ROLE, DEMOTE, GRANTS, NAME_SUPERUSER,
};

use crate::connection::Session;
use crate::plan::Omission;
use crate::rehearsal::Target;
use crate::step::{Phase, Step};

/// The source's roles, by their unquoted names.
#[derive(Deserialize)]
pub struct Roles {
    first_superuser: String,
    names: Vec<String>,
    pub superusers: Vec<String>,
    /// From row security.
    exempt: Vec<String>,
    /// No answer of the source depends on what `app` may do, so it stays a member of every role.
    is_app_free: bool,
    app_inherits: bool,
    /// Its own, and those in it.
    memberships_of_app: Vec<Membership>,
}

#[derive(Deserialize)]
struct Membership {
    role: String,
    member: String,
    admin: bool,
    inherit: bool,
    set: bool,
}

/// The role as which a load's session goes on once `app` has only its final memberships.
pub struct Loader(String);

impl Roles {
    pub async fn of(source: &Session) -> Result<Self> {
        source.row(&include_str!("sql/role_facts.sql").replace(":app_is_used", APP_IS_USED)).await
    }

    /// The step that follows [`Self::demote`].
    pub fn grants(&self) -> Step {
        let names = Vec::from_iter(self.superusers.iter().map(|it| escape_literal(it))).join(", ");
        let sql = format!(
            "SELECT set_config('silt.former_superusers',
                ARRAY(SELECT oid FROM pg_roles WHERE rolname = ANY (ARRAY[{names}]::name[]))::text, true);
            {GRANTS}"
        );
        let what = "the access of former superusers".into();
        Step { is_essential: true, ..Step::new(Phase::Grants, what, sql) }
    }

    /// What becomes of the roles that have the names of `target`'s own.
    pub fn omissions(&self, target: &Target) -> Vec<Omission> {
        let has = |name| self.names.iter().any(|it| it == name);
        let mut all = Vec::new();
        if self.is_app_free && has(APP_ROLE) {
            let why = "it has no part in this database, so it joins every role";
            all.push(Omission::new("the limits of role app", why));
        }
        if has(target.superuser) && target.superuser == ADMIN_ROLE {
            // The steps that give a bootstrap superuser something fail by themselves.
            let is_essential = self.first_superuser != ADMIN_ROLE;
            all.push(Omission { is_essential, ..Omission::new("role admin", ADMIN_IS_TAKEN) });
        } else if has(target.superuser) {
            let what = format!("the name of role {}", target.superuser);
            all.push(Omission::new(&what, "that is the superuser's, so it becomes former_admin"));
        }
        all
    }

    /// Leaves `session` in the role that it returns, which is a member of every other.
    pub async fn demote(&self, target: &Target, session: &Session) -> Result<Loader> {
        #[derive(Deserialize)]
        struct Role {
            name: String,
            id: u32,
        }
        // A session keeps a role that it has set, even once it may no longer set it.
        let loader = format!("silt_loader_{:016x}", rand::random::<u64>());
        session
            .run(&format!("CREATE ROLE {loader}; GRANT {loader} TO {APP_ROLE}; SET ROLE {loader}"))
            .await?;
        let query = "SELECT rolname AS name, oid::int8 AS id FROM pg_catalog.pg_roles";
        let roles: Vec<Role> = session.rows(query).await?;
        let ids = HashMap::<_, _>::from_iter(roles.iter().map(|it| (&it.name, it.id)));
        let list = |names: &[String]| {
            let numbers = names.iter().filter_map(|it| ids.get(it).map(u32::to_string));
            format!("{{{}}}", Vec::from_iter(numbers).join(","))
        };
        let memberships = self.memberships_of_app.iter().map(|it| {
            let (role, member) = (ids.get(&it.role), ids.get(&it.member));
            json!({"role": role, "member": member, "admin": it.admin, "inherit": it.inherit, "set": it.set})
        });
        let settings = [
            ("loader", ids.get(&loader).copied().unwrap_or_default().to_string()),
            ("former_superusers", list(&self.superusers)),
            ("exempt", list(&self.exempt)),
            ("is_app_free", self.is_app_free.to_string()),
            ("app_inherits", self.app_inherits.to_string()),
            ("memberships_of_app", json!(Vec::from_iter(memberships)).to_string()),
        ];
        let settings = settings.map(|(name, it)| format!("SET silt.{name} = '{it}';\n")).concat();
        let (begin, end) =
            (include_str!("sql/begin_demotion.sql"), include_str!("sql/end_demotion.sql"));
        target.change_roles(&[&settings, begin, DEMOTE, end].concat()).await?;
        Ok(Loader(loader))
    }
}

impl Target {
    /// Comes first, so that the source's roles can have any name. [`Self::finish_roles`] undoes it.
    pub(crate) async fn free_name_of_superuser(&self) -> Result<()> {
        if self.superuser == ADMIN_ROLE {
            return Ok(());
        }
        self.change_roles("UPDATE pg_authid SET rolname = 'pg_nameless' WHERE oid = 10").await
    }

    pub(crate) async fn finish_roles(
        &self,
        session: &Session,
        Loader(loader): Loader,
    ) -> Result<()> {
        session.run("SET ROLE NONE").await?;
        let name = self.superuser;
        let script = format!("DROP ROLE {loader}; SET silt.superuser = {name};\n{NAME_SUPERUSER}");
        self.change_roles(&script).await
    }

    /// Nothing of the source's is ever made in that database, and only its owner could change that.
    async fn change_roles(&self, script: &str) -> Result<()> {
        let changed = self.admin.with("dbname", "postgres").connect(script).await;
        changed.map(drop).context("changing the roles as a superuser")
    }
}
