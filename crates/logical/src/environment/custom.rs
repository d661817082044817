//! Custom settings, such as `app.region`, which Postgres neither lists nor lets `app` store.

use std::collections::BTreeSet;

use postgres_protocol::escape::escape_literal;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use silt_base::{Context, Result};
use silt_postgres::image::{ANSWER_SETTINGS, APP_ROLE, is_custom_setting, names_read_by};

use super::{Environment, Setting, hidden_by_reader};
use crate::archive::Entry;
use crate::connection::Session;
use crate::plan::{Omission, Plan};
use crate::rehearsal::Target;

const STORED_NAMES: &str = "SELECT DISTINCT lower(split_part(unnest(setconfig), '=', 1)) AS name
    FROM pg_db_role_setting";
/// Only a superuser may read it.
const NAMES_IN_FILES: &str = "SELECT lower(name) AS name FROM pg_file_settings";

#[derive(Deserialize)]
struct Named {
    name: String,
}

impl Environment {
    /// Adds those of the server's that its files or the schema's `definitions` name. A masked copy
    /// gets only the [`ANSWER_SETTINGS`], since any other may be a key to production.
    pub async fn add_custom_settings(
        &mut self,
        source: &Session,
        definitions: &[Entry],
        is_masked: bool,
    ) -> Result<Vec<Omission>> {
        #[derive(Deserialize)]
        struct Found {
            value: String,
            is_hidden: bool,
        }
        let mut names = BTreeSet::from(ANSWER_SETTINGS.map(String::from));
        names.extend(definitions.iter().flat_map(|it| names_read_by(&it.create)));
        names.extend(attempt::<Named>(source, NAMES_IN_FILES).await?.into_iter().map(|it| it.name));
        names.retain(|name| {
            is_custom_setting(name) && self.settings.iter().all(|it| it.name != *name)
        });
        let mut omissions = Vec::new();
        for name in names {
            let query =
                include_str!("../sql/custom_setting.sql").replace(":name", &escape_literal(&name));
            match attempt(source, &query).await?.pop() {
                None => {}
                Some(Found { is_hidden: true, .. }) => omissions.push(hidden_by_reader(&name)),
                Some(_) if is_masked && !ANSWER_SETTINGS.contains(&&*name) => {
                    omissions.push(Omission::new(
                        &format!("the server's {name}"),
                        "no rule can mask it",
                    ));
                }
                Some(Found { value, .. }) => {
                    self.settings.push(Setting {
                        name,
                        value,
                        is_stored: false,
                        is_of_server: true,
                    });
                }
            }
        }
        Ok(omissions)
    }

    /// The names of all custom settings that the source has for its server, a database or a role.
    pub async fn custom_names(&self, source: &Session) -> Result<Vec<String>> {
        let stored = source.rows::<Named>(STORED_NAMES).await?.into_iter().map(|it| it.name);
        let names = stored.chain(self.settings.iter().map(|it| it.name.clone()));
        Ok(names.filter(|it| is_custom_setting(it)).collect())
    }
}

/// The rows of `query` under the settings with which the session began, or none if it is refused.
async fn attempt<T: DeserializeOwned>(source: &Session, query: &str) -> Result<Vec<T>> {
    source.run("SAVEPOINT attempt; RESET ALL; SET LOCAL search_path = ''").await?;
    let rows = source.rows(query).await;
    source.run("ROLLBACK TO attempt; RELEASE attempt").await?;
    Ok(rows.unwrap_or_default())
}

impl Plan {
    /// Lets `app` store the source's custom settings. Beyond the [`ANSWER_SETTINGS`], that excludes an
    /// extension's, which may be meant for superusers, and all of a masked copy's.
    pub(crate) async fn open_custom_settings(&self, target: &Target) -> Result<()> {
        self.for_custom_settings(target, &format!("GRANT SET ON PARAMETER %I TO {APP_ROLE}")).await
    }

    pub(crate) async fn close_custom_settings(&self, target: &Target) -> Result<()> {
        self.for_custom_settings(target, &format!("REVOKE SET ON PARAMETER %I FROM {APP_ROLE}"))
            .await
    }

    async fn for_custom_settings(&self, target: &Target, statement: &str) -> Result<()> {
        let is_known = |name: &&String| ANSWER_SETTINGS.contains(&name.as_str());
        let (known, mut others): (Vec<_>, Vec<_>) = self.custom_settings.iter().partition(is_known);
        others.retain(|_| self.masking.is_none());
        if known.is_empty() && others.is_empty() {
            return Ok(());
        }
        let [known, others] = [known, others]
            .map(|names| Vec::from_iter(names.iter().map(|it| escape_literal(it))).join(", "));
        let block = format!(
            "DECLARE it text; BEGIN FOREACH it IN ARRAY ARRAY[{known}]::text[] || ARRAY(
                SELECT other FROM unnest(ARRAY[{others}]::text[]) other WHERE NOT EXISTS (
                    SELECT FROM pg_available_extensions
                    WHERE split_part(other, '.', 1) IN (name, regexp_replace(name, '^pg_', ''))))
            LOOP
                BEGIN EXECUTE format('{statement}', it); EXCEPTION WHEN invalid_name OR undefined_object THEN END;
            END LOOP; END"
        );
        // That database has nothing of the source's.
        let admin = target.admin.with("dbname", "postgres");
        let session = admin.connect(&format!("DO {}", escape_literal(&block))).await;
        session.map(drop).context("allowing custom settings as admin")
    }
}
