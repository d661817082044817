//! Postgres's own `pgbench`, and the sums that its transactions keep equal.

use std::process::Command;

use silt_base::{Error, Result};

use crate::harness::{Session, StockOptions, output_of};

#[derive(Clone, Copy)]
pub enum Transaction {
    TpcB,
    SelectOnly,
}

pub struct Throughput {
    pub transactions: u64,
    pub per_second: f64,
}

/// Creates the tables, at 15 MB for each unit of `scale`.
pub async fn initialize(stock: &StockOptions, url: &str, scale: u32) -> Result<()> {
    pgbench(stock, &["--initialize", "--quiet", &format!("--scale={scale}"), url]).await.map(drop)
}

/// Runs `transaction` as fast as `clients` can.
pub async fn run(
    stock: &StockOptions,
    url: &str,
    transaction: Transaction,
    clients: u32,
    seconds: u32,
    seed: u32,
) -> Result<Throughput> {
    const CLIENTS_PER_THREAD: u32 = 4;
    let arguments = [
        "--no-vacuum",
        match transaction {
            Transaction::TpcB => "--builtin=tpcb-like",
            Transaction::SelectOnly => "--builtin=select-only",
        },
        &format!("--client={clients}"),
        &format!("--jobs={}", clients.div_ceil(CLIENTS_PER_THREAD)),
        &format!("--time={seconds}"),
        &format!("--random-seed={seed}"),
        url,
    ];
    let output = pgbench(stock, &arguments).await?;
    let after = |label: &str| output.split_once(label)?.1.split_whitespace().next();
    let throughput = || {
        let transactions = after("actually processed:")?.parse().ok()?;
        Some(Throughput { transactions, per_second: after("tps =")?.parse().ok()? })
    };
    throughput().ok_or_else(|| Error::internal(format_args!("pgbench printed {output}")))
}

/// Fails unless exactly `transactions` were applied, each of them whole and to the right rows.
pub async fn check(session: &Session, transactions: u64) -> Result<()> {
    session.expect("select count(*) from pgbench_history", &transactions.to_string()).await?;
    for (table, key, balance) in [
        ("accounts", "aid", "abalance"),
        ("tellers", "tid", "tbalance"),
        ("branches", "bid", "bbalance"),
    ] {
        let wrong_rows = format!(
            "select count(*) from pgbench_{table}
             full join (select {key}, sum(delta) from pgbench_history group by 1) due using ({key})
             where {balance} is distinct from coalesce(sum, 0)"
        );
        session.expect(&wrong_rows, "0").await?;
    }
    Ok(())
}

async fn pgbench(stock: &StockOptions, arguments: &[&str]) -> Result<String> {
    let mut command = Command::new(stock.binaries()?.path("pgbench"));
    command.args(arguments);
    output_of(command).await
}
