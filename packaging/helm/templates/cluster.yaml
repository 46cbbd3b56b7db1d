{{- $layout := include "comove.layout" . | fromJson -}}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $layout.name }}
data:
  cluster.toml: {{ toJson .Values.cluster }}
  {{- with $layout.names }}
  {{ . }}: {{ required "the cluster file has names; give --set-file names=FILE" $.Values.names | toJson }}
  {{- end }}
---
# It gives each pod its name. Nodes must find each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ $layout.name }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: comove
    app.kubernetes.io/instance: {{ $layout.name }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $layout.name }}-screens
  annotations: {{ toJson .Values.screens.annotations }}
spec:
  type: {{ .Values.screens.type }}
  selector:
    app.kubernetes.io/name: comove
    app.kubernetes.io/instance: {{ $layout.name }}
    app.kubernetes.io/component: publisher
  ports:
    - name: https
      port: 443
      targetPort: screens
