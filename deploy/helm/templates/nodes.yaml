{{- if gt (len .Release.Name) 17 }}
{{- fail "a release's name may have 17 characters, since that of a node may have 32" }}
{{- end }}
{{- if lt (len (uniq (compact .Values.zones))) 3 }}
{{- fail "list three or more zones" }}
{{- end }}
{{- if not .Values.roles.acceptor.disk }}
{{- fail "set roles.acceptor.disk: without a volume, acceptors would lose commits" }}
{{- end }}
{{- if not (has .Values.layout (list "separate" "together")) }}
{{- fail "layout is separate or together" }}
{{- end }}
{{- if not (has .Values.roles.compute.privileges (list "limited" "all" "none")) }}
{{- fail "roles.compute.privileges is limited, all or none" }}
{{- end }}

{{- /* A pod cannot learn its node's zone, so each role that keeps or sends WAL has a set in each zone. */}}
{{- $sets := dict }}
{{- range list "controller" "gateway" }}
{{- $_ := set $sets . (dict "root" $ "role" .) }}
{{- end }}
{{- range $place, $zone := .Values.zones }}
{{- range $name, $role := dict "acceptor" "acceptor" "pages" "pageserver" "compute" "compute" }}
{{- $_ := set $sets (printf "%s-%d" $name $place) (dict "root" $ "role" $role "zone" (toString $zone)) }}
{{- end }}
{{- end }}

{{- range $name, $set := $sets }}
{{- $own := get $.Values.roles $set.role }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ int (get $.Values.roles (include "silt.placedAs" $set)).replicas }}
  # An acceptor may need its peers to become ready.
  podManagementPolicy: Parallel
  # Only `silt upgrade wait` knows when the next node may restart.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "silt.labels" $set | nindent 6 }}
      silt-set: {{ $name }}
  template:
    metadata:
      labels: {{- include "silt.labels" $set | nindent 8 }}
        silt-set: {{ $name }}
    spec: {{- include "silt.pod" $set | nindent 6 }}
  {{- if $own.disk }}
  volumeClaimTemplates:
    - metadata: {name: disk}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ $own.disk | quote }}}}
        {{- with $own.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
  {{- end }}
{{- end }}
