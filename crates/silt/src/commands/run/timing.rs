//! What `silt run --timing` prints.

use std::time::Duration;

use silt_api::Compute;
use silt_base::Result;
use silt_forwarder::{Statistics, Waits};

use crate::output::{Output, table};

/// Where one run's time went.
pub struct RunTiming {
    pub fork: Duration,
    pub command: Duration,
    pub drop: Duration,
    /// As it was when the command ended.
    pub compute: Result<Compute>,
    /// `None` with `--direct`.
    pub forwarder: Option<Statistics>,
}

impl RunTiming {
    /// Prints to standard error, since standard output is the command's.
    pub fn show(&self, output: Output) {
        match output {
            Output::Text => tell!("{}", self.to_text()),
            Output::Json => tell!("{}", self.to_json()),
        }
    }

    fn to_json(&self) -> serde_json::Value {
        serde_json::json!({
            "fork_micros": self.fork.as_micros(),
            "command_micros": self.command.as_micros(),
            "drop_micros": self.drop.as_micros(),
            "compute": self.compute.as_ref().ok(),
            "forwarder": self.forwarder,
        })
    }

    fn to_text(&self) -> String {
        let milliseconds = |time: Duration| format!("{:.1}", time.as_secs_f64() * 1e3);
        let step = |name: &str, time| [name.into(), milliseconds(time), "".into(), "".into()];
        let mut rows = vec![step("fork", self.fork), step("command", self.command)];
        if let Ok(Compute { timing: Some(timing), host, .. }) = &self.compute {
            rows.push(step(&format!("  start on {host}"), timing.start()));
            rows.extend(timing.waits().map(|(name, waited)| {
                let [count, objects] =
                    [waited.count, waited.object_requests].map(|number| number.to_string());
                [format!("  {name}"), milliseconds(waited.time()), count, objects]
            }));
        }
        if let Some(Statistics { term_ports, fallbacks, .. }) = &self.forwarder {
            let row = |name: &str, Waits { count, micros }: Waits| {
                let time = milliseconds(Duration::from_micros(micros));
                [format!("  {name}"), time, count.to_string(), "".into()]
            };
            rows.push(row("the forwarder's rounds", *term_ports));
            rows.push(row("its fallbacks on the host", *fallbacks));
        }
        rows.push(step("drop", self.drop));
        let mut lines = vec![table(["WAITED FOR", "MS", "TIMES", "S3 REQUESTS"], rows)];
        if let Err(error) = &self.compute {
            lines.push(format!("The compute's waits are in its host's log: {error}"));
        }
        if let Some(why) = self.forwarder.as_ref().and_then(|it| it.slow_because.as_ref()) {
            lines.push(format!("Some statements took a second round trip, since {why}."));
        }
        lines.join("\n")
    }
}
