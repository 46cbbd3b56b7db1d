{{/*
The cluster file's layout, as JSON: the cluster's `name`, and `sets` of pods by their names. A
host is SET-NUMBER.NAME.NAMESPACE.svc.
*/}}
{{- define "comove.layout" -}}
{{- $file := fromToml (required "give --set-file cluster=FILE, from `comove plan --kubernetes`" .Values.cluster) -}}
{{- if $file.Error }}{{ fail (printf "the cluster file is not TOML: %s" $file.Error) }}{{ end -}}
{{- $memory := dict -}}
{{- range $machines := $file.machines -}}
  {{- range .hosts }}{{ $_ := set $memory . $machines.memory_gb }}{{ end -}}
{{- end -}}
{{- $layout := dict "sets" dict "credentials" $file.credentials "names" $file.names -}}
{{- range $nodes := $file.nodes -}}
  {{- range $host := .hosts -}}
    {{- if not (regexMatch (printf `^[a-z0-9-]+-[1-9][0-9]*\.[a-z0-9-]+\.%s\.svc$` $.Release.Namespace) $host) -}}
      {{- fail (printf "%s is no pod of this namespace; plan with --kubernetes NAME.%s" $host $.Release.Namespace) -}}
    {{- end -}}
    {{- $labels := splitList "." $host -}}
    {{- $_ := set $layout "name" (index $labels 1) -}}
    {{- $name := regexReplaceAll "-[0-9]+$" (first $labels) "" -}}
    {{- $set := get $layout.sets $name | default (omit $nodes "hosts") -}}
    {{- $gb := get $memory $host | required (printf "the cluster file gives %s no memory_gb" $host) -}}
    {{- $_ := set $set "memory_gb" (max $gb ($set.memory_gb | default 0)) -}}
    {{- $_ := set $set "pods" (add1 ($set.pods | default 0)) -}}
    {{- $_ := set $layout.sets $name $set -}}
  {{- end -}}
{{- end -}}
{{- /* Nodes read these only as they start. The log has the settings and the views. */ -}}
{{- $_ := set $layout "checksum" (list (omit $file "settings" "views") .Values.names | toJson | sha256sum) -}}
{{- toJson $layout -}}
{{- end -}}
