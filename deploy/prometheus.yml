# How to scrape Silt. List each node's --monitor-listen as a target.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: silt
    scrape_interval: 15s
    scheme: https
    authorization: { credentials_file: /etc/silt/secrets/monitor.token }
    tls_config: { ca_file: /etc/silt/secrets/authority.pem, server_name: node.silt }
    static_configs:
      - targets: ["storage-1.example.com:7491"]
