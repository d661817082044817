//! The client whose requests arrive again, long after they were answered.
//!
//! By then the name means another history, which the late copy must leave alone. The record needs no
//! rule for that: the branch would vanish, or lack commits.

use std::sync::Arc;

use rand::Rng;
use rand::seq::IteratorRandom;
use reqwest::{Certificate, Method, StatusCode};
use silt_api::{CreateBranch, IDEMPOTENCY_KEY};
use silt_base::{Error, Result};

use super::Client;
use super::branches::TIME_TO_LIVE_SECONDS;
use super::lane_writer::LaneWriter;
use super::world::Branch;
use crate::record::{Operation, now};

const ROUND_PAUSE_MS: u64 = 3000;
const RETRY_PAUSE_MS: u64 = 300;

/// A request that keeps its key, which the API's own client cannot do.
struct Request {
    http: reqwest::Client,
    method: Method,
    path: String,
    key: u64,
}

impl Client {
    pub async fn repeat_requests(mut self) {
        while self.rest(ROUND_PAUSE_MS * self.world.bulk.0).await {
            let main = self.tenant().main.clone();
            let Ok(first) = self.fork(&main, None).await else { continue };
            let outcome = if self.random.random() {
                self.repeat_deletions(&first).await
            } else {
                self.repeat_a_reset(&first).await
            };
            match outcome {
                Ok(successor) => self.share(successor).await,
                Err(error) => self.world.record_failure(now(), "repeat a request", &error),
            }
        }
    }

    /// One deletion succeeds and the other finds nothing, before the name is used again.
    async fn repeat_deletions(&mut self, first: &Branch) -> Result<Arc<Branch>> {
        let mut request = || self.request(Method::DELETE, &first.name);
        let (deletions, start) = ([request()?, request()?], now());
        for deletion in &deletions {
            self.send(deletion).await?;
        }
        let (world, main) = (self.world.clone(), self.tenant().main.clone());
        world.record(start, Operation::Delete { branch: first.id });
        let again = CreateBranch {
            ttl_seconds: Some(TIME_TO_LIVE_SECONDS),
            ..CreateBranch::fork(&first.name, &main.name)
        };
        let (start, create) = (now(), world.api.create_branch(&self.tenant().name, &again));
        let made = world.attempt_at("fork", None, create).await?;
        let forked_at = Some(made.forked_at);
        let successor = self.successor(start, made, main.id, None, forked_at);
        self.commit_and_repeat(successor, &deletions).await
    }

    async fn repeat_a_reset(&mut self, first: &Branch) -> Result<Arc<Branch>> {
        let (reset, start) = (self.request(Method::POST, &format!("{}/reset", first.name))?, now());
        let made = serde_json::from_slice::<silt_api::Branch>(&self.send(&reset).await?);
        let made = made.map_err(Error::internal)?;
        self.world.record(start, Operation::Delete { branch: first.id });
        let forked_at = Some(made.forked_at);
        let successor = self.successor(start, made, self.tenant().main.id, None, forked_at);
        self.commit_and_repeat(successor, &[reset]).await
    }

    async fn commit_and_repeat(
        &mut self,
        branch: Arc<Branch>,
        requests: &[Request],
    ) -> Result<Arc<Branch>> {
        if let Ok(mut writer) = LaneWriter::open(&self.world, &branch, 0).await {
            let _ = writer.commit(&self.world, &mut self.random).await;
        }
        for request in requests {
            let start = now();
            self.send(request).await?;
            self.world.record(start, Operation::Repeat { branch: branch.id });
        }
        self.look_for(&branch).await;
        let _ = LaneWriter::open(&self.world, &branch, 0).await;
        Ok(branch)
    }

    fn request(&mut self, method: Method, rest_of_path: &str) -> Result<Request> {
        let pem = std::fs::read(self.world.target.authority())?;
        let authorities = Certificate::from_pem_bundle(&pem).map_err(Error::invalid)?;
        let http = reqwest::Client::builder().no_proxy().tls_certs_only(authorities).build();
        let path = format!("v1/tenants/{}/branches/{rest_of_path}", self.tenant().name);
        Ok(Request { http: http.map_err(Error::invalid)?, method, path, key: self.random.random() })
    }

    /// Asks one controller after another, until one does it or finds no such branch.
    async fn send(&mut self, Request { http, method, path, key }: &Request) -> Result<Vec<u8>> {
        loop {
            let target = &self.world.target;
            let controller = target.url.split(',').choose(&mut self.random).unwrap_or_default();
            let request = http.request(method.clone(), format!("{controller}/{path}"));
            let request = request.bearer_auth(target.token()?.trim()).header(IDEMPOTENCY_KEY, *key);
            let ask = async {
                let reply = request.send().await.map_err(Error::unavailable)?;
                let (status, body) =
                    (reply.status(), reply.bytes().await.map_err(Error::unavailable)?);
                let is_final = status.is_success() || status == StatusCode::NOT_FOUND;
                let refusal = || Error::unavailable(String::from_utf8_lossy(&body));
                is_final.then(|| body.to_vec()).ok_or_else(refusal)
            };
            let outcome = self.world.attempt("send under a key", ask).await;
            if outcome.is_ok() || !self.rest(RETRY_PAUSE_MS).await {
                return outcome;
            }
        }
    }
}
