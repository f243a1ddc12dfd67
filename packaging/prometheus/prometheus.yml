# Copy admin-token and ca.pem from the cluster's authority directory to beside this file.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: driftwell
    scheme: https
    authorization: {credentials_file: admin-token}
    # Certificates name the cluster, not an address.
    tls_config: {ca_file: ca.pem, server_name: driftwell.internal}
    static_configs:
      - targets: ["10.0.1.5:7401", "10.0.2.5:7401", "10.0.3.5:7401"]
