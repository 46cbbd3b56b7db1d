{{- $layout := include "comove.layout" . | fromJson -}}
{{- $values := .Values -}}
{{- range $name, $set := $layout.sets }}
{{- $labels := dict "app.kubernetes.io/name" "comove" "app.kubernetes.io/instance" $layout.name "app.kubernetes.io/component" $set.role "comove/set" $name }}
{{- $disk := get $values.storage $set.role }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  serviceName: {{ $layout.name }}
  replicas: {{ $set.pods }}
  ordinals:
    start: 1
  # No gateway is ready alone. An upgrade still takes one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{ toJson $labels }}
  template:
    metadata:
      labels: {{ toJson $labels }}
      annotations: {{ merge (dict "comove/checksum" $layout.checksum) $values.podAnnotations | toJson }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: {{ add $values.stopPatience 30 }}
      imagePullSecrets: {{ toJson $values.image.pullSecrets }}
      nodeSelector: {{ toJson $values.nodeSelector }}
      tolerations: {{ toJson $values.tolerations }}
      topologySpreadConstraints:
        {{- range list $values.zoneLabel "kubernetes.io/hostname" }}
        {{- if . }}
        - topologyKey: {{ . }}
          maxSkew: 1
          # A gateway's disk keeps it in the zone where it first ran. Two strict keys may conflict.
          {{- $strict := and (eq $set.role "gateway") (eq . ($values.zoneLabel | default .)) }}
          whenUnsatisfiable: {{ $strict | ternary "DoNotSchedule" "ScheduleAnyway" }}
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: {{ toJson $labels }}
        {{- end }}
        {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      containers:
        - name: comove
          image: {{ $values.image.repository }}:{{ $values.image.tag | default $.Chart.AppVersion }}
          imagePullPolicy: {{ $values.image.pullPolicy }}
          args:
            - node
            - --cluster=/etc/comove/cluster.toml
            - --host=$(POD).{{ $layout.name }}.{{ $.Release.Namespace }}.svc
            - --data=/data/node
            - --machine=$(MACHINE)
            # An upgrade heeds no disruption budget, and no name server's cache.
            - --stop-patience={{ $values.stopPatience }}
          env:
            - name: POD
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
            - name: MACHINE
              valueFrom:
                fieldRef:
                  fieldPath: spec.nodeName
            {{- range $values.env }}
            - {{ toJson . }}
            {{- end }}
          ports:
            - name: node
              containerPort: {{ $set.port }}
            - name: metrics
              containerPort: {{ $set.metrics_port }}
            {{- with $set.http_port }}
            - name: screens
              containerPort: {{ . }}
            {{- end }}
          # A gateway may have much of its log to check.
          startupProbe:
            httpGet: { scheme: HTTPS, port: metrics, path: /healthz }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 1800
          livenessProbe:
            httpGet: { scheme: HTTPS, port: metrics, path: /healthz }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { scheme: HTTPS, port: metrics, path: /readyz }
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests:
              cpu: {{ get $values.cores $set.role | quote }}
              memory: {{ $set.memory_gb }}G
            limits:
              memory: {{ $set.memory_gb }}G
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - { name: cluster, mountPath: /etc/comove, readOnly: true }
            - { name: data, mountPath: /data }
            - { name: tmp, mountPath: /tmp }
      volumes:
        - name: cluster
          projected:
            sources:
              - configMap:
                  name: {{ $layout.name }}
              {{- $renewed := dict "authority" "ca.crt" "certificate" "tls.crt" "private_key" "tls.key" }}
              {{- range $key, $path := $layout.credentials }}
              {{- $own := and $values.certificate (get $renewed $key) }}
              - secret:
                  name: {{ empty $own | ternary ($values.credentials | default $layout.name) $values.certificate }}
                  items:
                    - { key: {{ $own | default (base $path) }}, path: {{ $path }} }
              {{- end }}
        - name: tmp
          emptyDir: {}
        {{- if not $disk }}
        - name: data
          emptyDir: {}
        {{- end }}
  {{- if $disk }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests:
            storage: {{ $disk }}
  {{- end }}
{{- if ne $set.role "searcher" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ toJson $labels }}
{{- end }}
{{- end }}
