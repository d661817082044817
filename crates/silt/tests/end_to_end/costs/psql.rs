//! A session of `psql`, which speaks TLS as the cluster's URLs ask, and sends each statement alone.

use std::process::Stdio;

use silt_testkit::{PATIENCE, postgres_program};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout};
use tokio::time::timeout;

const END: &str = "-- done";

pub struct Psql {
    process: Child,
    output: Lines<BufReader<ChildStdout>>,
}

impl Psql {
    /// Returns once Postgres is ready for a query.
    pub async fn connect(url: &str) -> Self {
        let mut command = postgres_program("psql");
        command.args(["-XAtq", "--set=ON_ERROR_STOP=1", url]).kill_on_drop(true);
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let output = BufReader::new(process.stdout.take().unwrap()).lines();
        let mut psql = Self { process, output };
        psql.run("").await;
        psql
    }

    /// The rows of all statements in `sql`, each of which ends in a semicolon.
    pub async fn run(&mut self, sql: &str) -> Vec<String> {
        let input = self.process.stdin.as_mut().unwrap();
        input.write_all(format!("{sql}\n\\echo {END}\n").as_bytes()).await.unwrap();
        let mut rows = Vec::new();
        loop {
            match timeout(PATIENCE, self.output.next_line()).await.unwrap().unwrap() {
                Some(line) if line == END => return rows,
                Some(row) => rows.push(row),
                None => panic!("psql has failed at {sql:?}"),
            }
        }
    }

    pub async fn close(mut self) {
        assert!(self.process.wait().await.unwrap().success());
    }
}
