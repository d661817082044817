//! `silt masking`.

use serde_json::json;
use silt_base::Result;
use silt_logical::{Server, Snapshot};

use crate::context::Context;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print rules for every column of a database, guessed from its schema; it needs no cluster
    #[command(after_help = "Example: silt masking draft --from \"$PRODUCTION\" > masking.toml")]
    Draft {
        /// The database's URL
        #[arg(long, value_name = "URL")]
        from: String,
    },
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        let Self::Draft { from } = self;
        let snapshot = Snapshot::take(Server::of_user(&from, None).await?).await?;
        let rules = silt_logical::draft(&snapshot).await?;
        context.output.show(&json!({ "rules": rules }), rules.trim_end())
    }
}
