//! The cluster's own certificates, and an operator's.

use std::fs;
use std::path::Path;
use std::process::Stdio;

use silt_testkit::{Cluster, postgres_program, run, until};
use silt_wire::security::Identity;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Command;

use super::{Authority, ECDSA, cluster_with_tls, connect_to_gateway, psql, public_address};

const PUBLIC_NODES: [&str; 2] = ["controller-1", "gateway-1"];

/// What `openssl` says of a public port, if its certificate passes with these options.
async fn handshake(cluster: &Cluster, node: &str, options: &str) -> Option<String> {
    let address = public_address(cluster, node);
    let mut client = Command::new("openssl");
    client.args(["s_client", "-brief", "-verify_return_error", "-connect", &address]);
    client.args(["-verify_ip", address.split(':').next().unwrap()]).args(options.split(' '));
    if node.starts_with("gateway") {
        client.args(["-starttls", "postgres"]);
    }
    Some(run(&mut client).await.stderr).filter(|printed| printed.contains("Verification: OK"))
}

#[tokio::test]
async fn the_clusters_certificates_pass_strict_verification() {
    let cluster = cluster_with_tls("").await;
    let options = format!("-x509_strict -CAfile {}/secrets/authority.pem", cluster.dir().display());
    for node in PUBLIC_NODES {
        assert!(handshake(&cluster, node, &options).await.is_some(), "{node}");
    }
}

/// libpq 17 and later report any other end of the connection as a failure of the cancel.
#[tokio::test]
async fn a_cancel_ends_with_an_orderly_close_of_tls() {
    const CANCEL_REQUEST: [u8; 16] = [0, 0, 0, 16, 4, 210, 22, 46, 0, 0, 0, 1, 0, 0, 0, 2];
    let cluster = cluster_with_tls("").await;
    let mut gateway = connect_to_gateway(&cluster).await;
    gateway.write_all(&CANCEL_REQUEST).await.unwrap();
    assert_eq!(gateway.read_to_end(&mut Vec::new()).await.unwrap(), 0);
}

/// A cluster whose public ports serve `live.pem` and `live.key`, at first a copy of `first`.
struct OperatorsCluster {
    cluster: Cluster,
    authority: Authority,
    host: String,
    url: String,
}

impl OperatorsCluster {
    async fn start() -> Self {
        let cluster = Cluster::builder().embedded().arguments("--tls").start().await;
        cluster.silt("tenant create shop").await;
        let (url, authority) = (cluster.url("shop/main").await, Authority::new().await);
        let host = public_address(&cluster, "gateway-1").split(':').next().unwrap().into();
        let this = Self { cluster, authority, host, url };
        this.authority.issue("first", &this.host, ECDSA, "").await;
        this.install("first.pem", "first.key");
        this.cluster.silt("down").await;
        let mut up = this.silt("up --detach");
        up.env("SILT_PUBLIC_CERTIFICATE", this.authority.file("live.pem"));
        run(up.env("SILT_PUBLIC_KEY_FILE", this.authority.file("live.key"))).await.success();
        this
    }

    fn silt(&self, line: &str) -> Command {
        let mut command = self.cluster.command(line);
        command.env("SILT_CA_FILE", self.authority.file("root.pem"));
        command
    }

    fn install(&self, certificate: &str, key: &str) {
        for (from, to) in [(certificate, "live.pem"), (key, "live.key")] {
            fs::copy(self.authority.file(from), self.authority.file(to)).unwrap();
        }
    }

    /// The weakest level of security lets an old signature pass.
    async fn presents(&self, name: &str) -> bool {
        let options =
            format!("-auth_level 0 -CAfile {}", self.authority.file("root.pem").display());
        let mut all_do = true;
        for node in PUBLIC_NODES {
            let printed = handshake(&self.cluster, node, &options).await.unwrap_or_default();
            all_do &= printed.replace(' ', "").contains(&format!("Peercertificate:CN={name}\n"));
        }
        all_do
    }

    async fn until_logged(&self, text: &str) {
        let is_logged = |node: &&str| self.cluster.log_of(node).contains(text);
        until(text, async || PUBLIC_NODES.iter().all(is_logged)).await;
    }
}

#[tokio::test]
async fn an_operators_certificate_is_renewed_without_an_outage() {
    let it = OperatorsCluster::start().await;
    assert!(it.presents("first").await);
    let job = ["psql", "-XAtc", "select 6 * 7", "sslmode=verify-full"];
    assert_eq!(run(it.silt("run shop/main --").args(job)).await.success(), "42");
    let bench = "bench pr-run --runs 2 --tenants 2 --largest 500 --records 1000 --quiet 1s";
    run(&mut it.silt(bench)).await.success();
    let mut session = postgres_program("psql");
    session.args(["-XAt", &it.url]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut session = session.kill_on_drop(true).spawn().unwrap();
    let (mut input, mut output) = (session.stdin.take().unwrap(), session.stdout.take().unwrap());
    input.write_all(b"create temp table kept as select 7;\n").await.unwrap();
    output.read_exact(&mut [0; "SELECT 1\n".len()]).await.unwrap();

    it.authority.issue("expired", &it.host, ECDSA, "-days -1").await;
    it.authority.issue("second", &it.host, ECDSA, "").await;
    for (certificate, key, complaint) in [
        ("second.pem", "first.key", "the key is not that of the first certificate"),
        ("expired.pem", "expired.key", "the certificate is valid only from"),
    ] {
        it.install(certificate, key);
        it.until_logged(complaint).await;
        assert!(it.presents("first").await);
        assert_eq!(psql(&it.url).await.success(), "42");
    }
    it.install("second.pem", "second.key");
    until("the new certificate is served", async || {
        assert_eq!(psql(&it.url).await.success(), "42");
        it.presents("second").await
    })
    .await;
    input.write_all(b"table kept;\n").await.unwrap();
    assert_eq!(output.read_u8().await.unwrap(), b'7');

    it.install("second.pem", "first.key");
    it.cluster.kill_node("gateway-1").await;
    let refusal = run(&mut it.silt("node start gateway-1")).await.failure();
    assert!(refusal.contains("live.key: the key is not that of the first"), "{refusal}");
}

#[tokio::test]
async fn libpq_binds_a_login_under_each_common_signature() {
    let it = OperatorsCluster::start().await;
    assert!(it.url.contains("channel_binding=require"));
    let (rsa, pss) = ("rsa:2048", "-sigopt rsa_padding_mode:pss");
    let signatures = [
        (rsa, "-sha1"),
        (rsa, "-sha224"),
        (rsa, "-sha256"),
        (rsa, "-sha384"),
        (rsa, "-sha512"),
        (rsa, &format!("-sha1 {pss}")),
        (rsa, &format!("-sha256 {pss}")),
        (rsa, &format!("-sha384 {pss}")),
        ("ec -pkeyopt ec_paramgen_curve:P-384", "-sha384"),
        ("ec -pkeyopt ec_paramgen_curve:P-521", "-sha512"),
    ];
    for (number, (key, signing)) in signatures.into_iter().enumerate() {
        let name = format!("number-{number}");
        it.authority.issue(&name, &it.host, key, signing).await;
        it.install(&format!("{name}.pem"), &format!("{name}.key"));
        until(&format!("{key} {signing} is served"), async || it.presents(&name).await).await;
        assert_eq!(psql(&it.url).await.success(), "42", "{key} {signing}");
    }
}

#[tokio::test]
async fn an_operators_files_are_taken_in_any_usual_form_or_clearly_refused() {
    let authority = Authority::new().await;
    authority.issue("edwards", "127.0.0.1", "ed25519", "").await;
    authority.issue("rsa", "127.0.0.1", "rsa:2048", "").await;
    authority.issue("own", "127.0.0.1", ECDSA, "").await;
    for line in [
        "pkey -in own.key -traditional -out sec1.key",
        "pkey -in rsa.key -traditional -out pkcs1.key",
        "pkey -in own.key -aes256 -passout pass:word -out locked.key",
        "pkey -in rsa.key -traditional -aes256 -passout pass:word -out old-locked.key",
    ] {
        authority.openssl(line).await;
    }
    let read = |name| authority.read(name);
    let load = |chain: &str, key: &str| Identity::from_pem(chain.as_bytes(), key.as_bytes());
    let (chain, key) = (read("own.pem"), read("own.key"));
    let from_windows = |text: &str| format!("\u{feff}{}", text.replace('\n', "\r\n"));
    let combined = format!("Bag Attributes\n{key}\n{chain}");
    for (chain, key) in [
        (&from_windows(&chain), &from_windows(&key)),
        (&combined, &combined),
        (&chain.trim().to_owned(), &read("sec1.key")),
        (&read("rsa.pem"), &read("pkcs1.key")),
    ] {
        load(chain, key).unwrap();
    }
    for (chain, key, complaint) in [
        (&chain[..], &read("rsa.key"), "not that of the first certificate"),
        (&(read("middle.pem") + &read("leaf.pem")), &key, "must be the server's own"),
        (&chain, &read("locked.key"), "no passphrase"),
        (&read("rsa.pem"), &read("old-locked.key"), "no passphrase"),
        (&key, &chain, "BEGIN CERTIFICATE"),
        (&chain[..chain.len() - 100], &key, "must be whole"),
        (&chain.replacen("MII", "AII", 1), &key, "damaged"),
        (&read("edwards.pem"), &read("edwards.key"), "signed with RSA or ECDSA"),
    ] {
        let refusal = load(chain, key).err().expect(complaint).to_string();
        assert!(refusal.contains(complaint), "{complaint}: {refusal}");
    }
}

#[tokio::test]
async fn files_that_were_joined_or_saved_on_windows_lose_no_certificate() {
    let it = OperatorsCluster::start().await;
    for (name, joint) in [("joined", ""), ("marked", "\r\n\u{feff}")] {
        it.authority.issue(name, &it.host, ECDSA, "").await;
        let parts = ["leaf.pem", "middle.pem", &format!("{name}.key")];
        let all = parts.map(|part| it.authority.read(part).trim().to_owned()).join(joint);
        fs::write(it.authority.file("all.pem"), all).unwrap();
        it.install("all.pem", &format!("{name}.key"));
        until(&format!("{name} is served with its chain"), async || it.presents(name).await).await;
    }
    let root = format!("\u{feff}{}", it.authority.read("root.pem").replace('\n', "\r\n"));
    fs::write(it.authority.file("root.pem"), root).unwrap();
    let job = ["psql", "-XAtc", "select 6 * 7", "sslmode=verify-full"];
    assert_eq!(run(it.silt("run shop/main --").args(job)).await.success(), "42");
}

#[tokio::test]
async fn run_works_when_controllers_and_gateways_have_different_authorities() {
    let cluster = cluster_with_tls("").await;
    let (authority, api) = (Authority::new().await, cluster.api_url().await);
    let host = public_address(&cluster, "gateway-1");
    authority.issue("own", host.split(':').next().unwrap(), ECDSA, "").await;
    let silt = |line: &str, trusted: &Path| {
        let mut silt = cluster.command(line);
        silt.env("SILT_URL", &api).env("SILT_TOKEN", cluster.secret("operator.token"));
        silt.env("SILT_CA_FILE", trusted);
        silt
    };
    let (operators, clusters) =
        (authority.file("root.pem"), cluster.dir().join("secrets/authority.pem"));
    let labelled = cluster.dir().join("labelled.pem");
    std::fs::write(&labelled, format!("# Silt\n{}", cluster.secret("authority.pem"))).unwrap();
    // The one node that shows the operator's certificate, what the user trusts, and what libpq can demand.
    for (node, trusted, mode) in [
        ("controller-1", &operators, "verify-full"),
        ("gateway-1", &clusters, "require"),
        ("gateway-1", &labelled, "require"),
    ] {
        cluster.kill_node(node).await;
        let mut start = cluster.command(&format!("node start {node}"));
        start.env("SILT_PUBLIC_CERTIFICATE", authority.file("own.pem"));
        start.env("SILT_PUBLIC_KEY_FILE", authority.file("own.key"));
        // It trusts only the cluster's authority, so it would wait in vain for such a controller.
        let mut starting = start.kill_on_drop(true).spawn().unwrap();
        let options = format!("-CAfile {}", operators.display());
        until("it serves", async || handshake(&cluster, node, &options).await.is_some()).await;
        starting.kill().await.unwrap();
        let job = ["psql", "-XAtc", "select 6 * 7", &format!("sslmode={mode}")];
        until(&format!("psql connects with {node} changed"), async || {
            run(silt("run shop/main --", trusted).args(job)).await.stdout.trim() == "42"
        })
        .await;
        cluster.kill_node(node).await;
        cluster.start_node(node).await;
    }
}

#[tokio::test]
async fn run_passes_on_no_key_that_is_in_the_file_of_authorities() {
    let (cluster, other) = (cluster_with_tls("").await, Authority::new().await);
    other.issue("own", "127.0.0.1", ECDSA, "").await;
    let (file, root) = (cluster.dir().join("bundle.pem"), other.read("root.pem"));
    let bundle = [other.read("own.key"), root.clone(), cluster.secret("authority.pem")];
    std::fs::write(&file, bundle.join("\n")).unwrap();
    let mut silt = cluster.command("run shop/main -- sh -c");
    silt.arg(r#"cat "$PGSSLROOTCERT" "$NODE_EXTRA_CA_CERTS""#).env("SILT_CA_FILE", file);
    let printed = run(&mut silt).await.success();
    assert!(printed.contains(root.trim()) && !printed.contains("PRIVATE KEY"), "{printed}");
}

#[tokio::test]
async fn certificates_are_replaced_and_tokens_kept() {
    let cluster = Cluster::builder().embedded().arguments("--tls").start().await;
    cluster.silt("tenant create shop").await;
    let token = cluster.silt("token create --tenant shop").await;
    let (url, before) = (cluster.url("shop/main").await, cluster.secret("authority.pem"));
    let host = public_address(&cluster, "gateway-1");
    let rotate = format!("secrets rotate {}/secrets", cluster.dir().display());
    let prepare = format!("{rotate} prepare --host {}", host.split(':').next().unwrap());
    cluster.silt("down").await;
    cluster.silt(&format!("{prepare} --keep-tokens")).await;
    let refusal = run(&mut cluster.command(&prepare)).await.failure();
    assert!(refusal.contains("another choice of --keep-tokens"), "{refusal}");
    for step in ["switch", "retire"] {
        cluster.silt(&format!("{rotate} {step}")).await;
    }
    cluster.silt("up --detach").await;
    assert!(!cluster.secret("authority.pem").contains(&before));
    run(cluster.command("branch list shop").env("SILT_TOKEN", token)).await.success();
    assert_eq!(psql(&url).await.success(), "42");
}
