# The scrape jobs that alerts.yml expects. Prometheus needs permission to list the pods of the
# namespace.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: kvhandoff-gateway
    kubernetes_sd_configs: [{role: pod, namespaces: {names: [kvhandoff]}}]
    relabel_configs:
      - source_labels: [__meta_kubernetes_pod_label_app_kubernetes_io_component,
                        __meta_kubernetes_pod_container_port_name]
        regex: gateway;admin
        action: keep
  - job_name: kvhandoff-tracker
    kubernetes_sd_configs: [{role: pod, namespaces: {names: [kvhandoff]}}]
    relabel_configs:
      - source_labels: [__meta_kubernetes_pod_label_app_kubernetes_io_component,
                        __meta_kubernetes_pod_container_port_name]
        regex: tracker;admin
        action: keep
  - job_name: kvhandoff-prefill
    kubernetes_sd_configs: [{role: pod, namespaces: {names: [kvhandoff]}}]
    relabel_configs:
      - source_labels: [__meta_kubernetes_pod_label_app_kubernetes_io_component,
                        __meta_kubernetes_pod_container_port_name]
        regex: prefill;(admin-.*|http)
        action: keep
  - job_name: kvhandoff-decode
    kubernetes_sd_configs: [{role: pod, namespaces: {names: [kvhandoff]}}]
    relabel_configs:
      - source_labels: [__meta_kubernetes_pod_label_app_kubernetes_io_component,
                        __meta_kubernetes_pod_container_port_name]
        regex: decode;(admin|http)
        action: keep
