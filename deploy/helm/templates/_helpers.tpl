{{/* Each of these takes a dictionary with `root` and `role`. */}}

{{- define "silt.labels" -}}
app.kubernetes.io/name: silt
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{/* The role whose values say how many pods there are, and on which machines. */}}
{{- define "silt.placedAs" -}}
{{- and (eq .role "pageserver") (eq .root.Values.layout "together") | ternary "compute" .role }}
{{- end }}

{{/* The variables that the chart sets, as a mapping. The dictionary may also have `zone`. */}}
{{- define "silt.settings" -}}
{{- $values := .root.Values }}
{{- $release := .root.Release }}
{{- $domain := printf "%s-nodes.%s.svc" $release.Name $release.Namespace }}
{{- $controllers := list }}
{{- range until (int $values.roles.controller.replicas) }}
{{- $controllers = append $controllers (printf "%s-controller-%d.%s:7400" $release.Name . $domain) }}
{{- end }}
SILT_ADVERTISE: $(SILT_NODE_NAME).{{ $domain }}
SILT_CONTROLLERS: {{ join "," $controllers | quote }}
SILT_DRAIN_TIMEOUT: 4m
SILT_LISTEN: 0.0.0.0:7400
SILT_MONITOR_LISTEN: 0.0.0.0:7490
SILT_NODE_DIR: /var/lib/silt/node
SILT_SECRETS: /etc/silt/secrets
SILT_OBJECT_STORE: {{ required "set objectStore" $values.objectStore | quote }}
{{- if eq .role "controller" }}
SILT_ETCD: {{ join "," $values.etcd | required "set etcd" | quote }}
SILT_ETCD_TLS_DIR: /etc/silt/etcd
SILT_GATEWAY_ADDRESS: {{ required "set gatewayAddress" $values.gatewayAddress | quote }}
SILT_HTTP_LISTEN: 0.0.0.0:7480
{{- else if .zone }}
SILT_ZONE: {{ .zone | quote }}
{{- else if eq .role "gateway" }}
SILT_POSTGRES_LISTEN: 0.0.0.0:5432
{{- end }}
{{- end }}
