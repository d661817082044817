apiVersion: v2
name: silt
description: Storage that lets unmodified Postgres run stateless, with instant branches
type: application
version: 0.4.0
appVersion: 0.4.0
kubeVersion: ">=1.30.0-0"
