//! Takes the passwords of the source's ordinary roles, and gives the copy placeholders for them.

use serde::Deserialize;
use silt_base::Result;
use silt_postgres::passwords::{IMPORTABLE, SourcePassword};

use crate::connection::Server;
use crate::reader::Reader;
use crate::rehearsal::Target;

/// The passwords of a source's roles, by their names.
pub struct RolePasswords(Vec<(String, SourcePassword)>);

impl RolePasswords {
    /// Fails if the role that copies may not read `pg_authid`. So it has a session of its own.
    pub async fn read(source: &Server) -> Result<Self> {
        #[derive(Deserialize)]
        struct Row {
            rolname: String,
            rolpassword: String,
        }
        let mut session = Reader::connect(source).await?;
        session.begin().await?;
        let query =
            format!("SELECT rolname, rolpassword FROM pg_catalog.pg_authid WHERE {IMPORTABLE}");
        let rows: Result<Vec<Row>> = session.rows(&query).await;
        session.end().await?;
        let take = |Row { rolname, rolpassword }| {
            let password = SourcePassword::new(rolname.as_bytes(), rolpassword);
            (rolname, password)
        };
        Ok(Self(rows?.into_iter().map(take).collect()))
    }

    /// Returns the passwords that the placeholders stand for. No hash reaches `target`.
    pub async fn leave_placeholders(self, target: &Target) -> Result<Vec<SourcePassword>> {
        let update = |(role, password): &(String, SourcePassword)| {
            // A superuser's session is sent none of the source's text.
            let name = String::from_iter(role.bytes().map(|byte| format!("{byte:02x}")));
            format!(
                "UPDATE pg_authid SET rolpassword = '{}'
                WHERE NOT rolsuper AND textsend(rolname) = decode('{name}', 'hex');",
                password.placeholder
            )
        };
        if !self.0.is_empty() {
            target.change_roles(&String::from_iter(self.0.iter().map(update))).await?;
        }
        Ok(self.0.into_iter().map(|(_, password)| password).collect())
    }
}
