apiVersion: v2
name: kvhandoff
description: Disaggregated LLM serving with fast failover between prefill and decode instances
version: 0.3.0
kubeVersion: ">=1.27.0-0"
