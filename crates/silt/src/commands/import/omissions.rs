//! What an import does about the parts of its source that cannot come along.

use silt_base::{Error, Result};
use silt_postgres::image::Omission;

#[derive(clap::Args, Clone, Copy)]
pub struct Tolerance {
    /// Go on even if a table, a view, unlogged rows or the server's settings cannot come along
    #[arg(long)]
    partial: bool,
}

impl Tolerance {
    /// Names each, and fails as [`Self::check`] does.
    pub fn accept(self, omissions: &[Omission]) -> Result<()> {
        let others = omissions.iter().filter(|it| self.allows(it));
        others.for_each(|omission| eprintln!("Leaving out {omission}"));
        self.check(omissions)
    }

    /// Fails if one is essential, unless a part of the source will do.
    pub fn check(self, omissions: &[Omission]) -> Result<()> {
        let fatal = omissions.iter().filter(|it| !self.allows(it));
        let list = String::from_iter(fatal.map(|omission| format!("\n  {omission}")));
        match list.is_empty() {
            true => Ok(()),
            false => Err(Error::invalid(format_args!(
                "nothing was copied, since these cannot come along; go on without them with \
                 --partial:{list}"
            ))),
        }
    }

    fn allows(self, omission: &Omission) -> bool {
        self.partial || !omission.is_essential
    }
}
