apiVersion: v2
name: comove
description: Finds the instruments that move together, every second
type: application
version: 0.9.0
appVersion: 0.9.0
kubeVersion: ">=1.31.0-0"
