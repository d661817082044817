//! Sends requests made up from the OpenAPI document, and holds each reply against that document.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Map, Value, json};
use silt_api::CreateTenant;

use super::Shop;

const SEED: u64 = 1;
const ROUNDS: usize = 40;

/// Values that fit a parameter or field of each name, so that requests get past the first check.
/// The tenant `shop`, the first token and the compute host are left alone.
fn fitting(name: &str) -> Value {
    match name {
        "tenant" => json!(["fuzz"]),
        "name" | "keep_as" => json!(["a", "b", "c", "fuzz"]),
        "branch" | "from" | "base" => json!(["a", "b", "main", "main"]),
        "node" => json!(["pageserver-2", "acceptor-1", "stranger"]),
        "at" | "base_at" => {
            json!(["0/0", "0/2000000", "FFFFFFFF/FFFFFFFF", "2020-01-01T00:00:00Z"])
        }
        "key" => json!(["1663/5/1259/main/0", "1663/5/1/vm/9"]),
        "admin" | "kill" | "takeover" => json!([true, false]),
        "id" | "prefix" | "after" | "note" => json!(["a", "1"]),
        _ => json!([1, 3, 3600]),
    }
}

fn hostile(random: &mut StdRng) -> Value {
    let values = json!([
        null, true, -1, 0.5, 256, u64::MAX, "", "/", "%", "\0", "é\u{1F600}", "a~1", "' or 1",
        "x".repeat(5000), [], {"a": {}}, "99999-01-01T00:00:00Z"
    ]);
    values.as_array().unwrap().choose(random).unwrap().clone()
}

struct Fuzzer {
    document: Value,
    random: StdRng,
    http: reqwest::Client,
    base: String,
}

impl Fuzzer {
    fn resolve<'a>(&'a self, schema: &'a Value) -> &'a Value {
        schema["$ref"].as_str().map_or(schema, |path| self.document.pointer(&path[1..]).unwrap())
    }

    fn value_for(&mut self, name: &str) -> Value {
        match self.random.random_bool(0.15) {
            true => hostile(&mut self.random),
            false => fitting(name).as_array().unwrap().choose(&mut self.random).unwrap().clone(),
        }
    }

    fn text_for(&mut self, name: &str) -> String {
        let value = self.value_for(name);
        value.as_str().map_or_else(|| value.to_string(), str::to_owned)
    }

    fn body_for(&mut self, schema: &Value) -> Value {
        let schema = self.resolve(schema).clone();
        let mut body = Map::new();
        for name in schema["properties"].as_object().unwrap().keys() {
            if self.random.random_bool(if is_required(&schema, name) { 0.95 } else { 0.3 }) {
                body.insert(name.clone(), self.value_for(name));
            }
        }
        if self.random.random_bool(0.05) { hostile(&mut self.random) } else { body.into() }
    }

    fn request(&mut self, method: &str, path: &str, operation: &Value) -> reqwest::RequestBuilder {
        let mut url = reqwest::Url::parse(&self.base).unwrap();
        for segment in path[1..].split('/') {
            let name = segment.strip_prefix('{').and_then(|rest| rest.strip_suffix('}'));
            let text = name.map_or(segment.to_owned(), |name| self.text_for(name));
            url.path_segments_mut().unwrap().push(if text.is_empty() { "-" } else { &text });
        }
        for parameter in operation["parameters"].as_array().into_iter().flatten() {
            let name = parameter["name"].as_str().unwrap();
            if parameter["in"] == "query" && self.random.random_bool(0.3) {
                url.query_pairs_mut().append_pair(name, &self.text_for(name));
            }
        }
        let request = self.http.request(method.to_uppercase().parse().unwrap(), url);
        match json_schema(&operation["requestBody"]) {
            Value::Null => request,
            schema => request.json(&self.body_for(schema)),
        }
    }

    fn conforms(&self, value: &Value, schema: &Value) -> bool {
        let schema = self.resolve(schema);
        if let Some(choices) = schema["oneOf"].as_array() {
            return choices.iter().any(|choice| self.conforms(value, choice));
        }
        let is = |kind| schema["type"] == kind || contains(&schema["type"], &json!(kind));
        match value {
            Value::Null => is("null"),
            Value::Bool(_) => is("boolean"),
            Value::Number(number) => is("number") || (is("integer") && !number.is_f64()),
            Value::String(_) => {
                is("string") && (schema["enum"].is_null() || contains(&schema["enum"], value))
            }
            Value::Array(items) => {
                is("array") && items.iter().all(|it| self.conforms(it, &schema["items"]))
            }
            Value::Object(fields) => {
                let of = |name| {
                    schema["properties"].get(name).unwrap_or(&schema["additionalProperties"])
                };
                let mut required = schema["required"].as_array().into_iter().flatten();
                required.all(|name| fields.contains_key(name.as_str().unwrap()))
                    && fields.iter().all(|(name, field)| self.conforms(field, of(name)))
            }
        }
    }
}

fn json_schema(part: &Value) -> &Value {
    &part["content"]["application/json"]["schema"]
}

fn contains(list: &Value, item: &Value) -> bool {
    list.as_array().is_some_and(|list| list.contains(item))
}

fn is_required(schema: &Value, name: &str) -> bool {
    contains(&schema["required"], &json!(name))
}

/// Every operation that takes and gives JSON, as its method, its path and its description.
fn operations(document: &Value) -> Vec<(String, String, Value)> {
    let mut all = Vec::new();
    for (path, methods) in document["paths"].as_object().unwrap() {
        for (method, operation) in methods.as_object().unwrap() {
            let body = &operation["requestBody"];
            let takes_json = body.is_null() || !json_schema(body).is_null();
            if takes_json && !json_schema(&operation["responses"]["200"]).is_null() {
                all.push((method.clone(), path.clone(), operation.clone()));
            }
        }
    }
    all
}

#[tokio::test]
async fn made_up_requests_get_the_replies_that_the_document_promises() {
    let shop = Shop::start().await;
    shop.write("main", 1).await;
    let (base, token) = (shop.cluster.api_url().await, shop.cluster.secret("operator.token"));
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let document = http.get(format!("{base}/openapi.json")).send().await.unwrap();
    let document: Value = document.json().await.unwrap();
    let operations = operations(&document);
    let mut fuzzer = Fuzzer { document, random: StdRng::seed_from_u64(SEED), http, base };

    let mut succeeded = BTreeSet::new();
    for _ in 0..ROUNDS * operations.len() {
        let (method, path, operation) = operations.choose(&mut fuzzer.random).unwrap();
        let request = fuzzer.request(method, path, operation);
        let shown = format!("{request:?}");
        let stranger = request.try_clone().unwrap().send().await.unwrap();
        assert_eq!(stranger.status(), 401, "{shown}");

        let reply = request.bearer_auth(token.trim()).send().await.unwrap();
        let (status, body) = (reply.status(), reply.json::<Value>().await.expect(&shown));
        let promised = &operation["responses"][if status.is_success() { "200" } else { "default" }];
        assert!(status != 500 && fuzzer.conforms(&body, json_schema(promised)), "{shown}: {body}");
        if status.is_success() {
            succeeded.insert((method, path));
        }
        shop.api.create_tenant(&CreateTenant::named("fuzz")).await.ok();
    }
    assert!(4 * succeeded.len() > 3 * operations.len(), "it got no further than {succeeded:?}");
    assert_eq!(shop.steps("main").await, "1");
}
