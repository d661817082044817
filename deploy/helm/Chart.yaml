apiVersion: v2
name: silt
description: Storage that lets unmodified Postgres run stateless, with instant branches
type: application
version: 0.4.0-dev
kubeVersion: ">=1.23.0-0"
