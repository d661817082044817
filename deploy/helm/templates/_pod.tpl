{{/* A pod's spec. Takes a dictionary with `root`, `role` and, for an acceptor, `zone`. */}}
{{- define "silt.pod" -}}
{{- $values := .root.Values }}
{{- $own := get $values.roles .role }}
{{- $placed := get $values.roles (include "silt.placedAs" .) }}
{{- $nodeSelector := deepCopy ($placed.nodeSelector | default dict) }}
{{- with .zone }}
{{- $_ := set $nodeSelector "topology.kubernetes.io/zone" . }}
{{- end -}}
automountServiceAccountToken: false
# Their names would begin with SILT_.
enableServiceLinks: false
# A node drains for up to 30 minutes, and a compute host saves unlogged tables for up to ten more.
terminationGracePeriodSeconds: 2460
imagePullSecrets: {{ toJson $values.imagePullSecrets }}
nodeSelector: {{ toJson $nodeSelector }}
tolerations: {{ toJson ($placed.tolerations | default list) }}
{{- if and (eq $values.layout "together") (has .role (list "compute" "pageserver")) }}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "silt.labels" . | nindent 12 }}
  # Only preferred: a pod must still start if its volume is in another zone than its partner's.
  podAffinity:
    preferredDuringSchedulingIgnoredDuringExecution:
      - weight: 100
        podAffinityTerm:
          topologyKey: kubernetes.io/hostname
          labelSelector:
            {{- $partner := eq .role "compute" | ternary "pageserver" "compute" }}
            matchLabels: {{- include "silt.labels" (dict "root" .root "role" $partner) | nindent 14 }}
{{- end }}
topologySpreadConstraints:
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "silt.labels" . | nindent 8 }}
securityContext:
  seccompProfile: {type: RuntimeDefault}
  {{- if eq .role "compute" }}
  # A compute host needs root to give each Postgres a user id of its own.
  runAsUser: 0
  runAsGroup: 0
  {{- else }}
  runAsNonRoot: true
  fsGroup: 7400
  fsGroupChangePolicy: OnRootMismatch
  {{- end }}
containers:
  - name: silt
    image: {{ required "set image" $values.image | quote }}
    args: [serve, {{ .role }}]
    securityContext:
      allowPrivilegeEscalation: false
      {{- if ne .role "compute" }}
      capabilities: {drop: [ALL]}
      {{- end }}
    resources: {{ toJson ($own.resources | default dict) }}
    env:
      - name: SILT_NODE_NAME
        valueFrom: {fieldRef: {fieldPath: metadata.name}}
      - name: SILT_MACHINE
        valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
      {{- range $name, $value := mergeOverwrite (include "silt.settings" . | fromYaml) $own.env }}
      - name: {{ $name | quote }}
        {{- /* Helm would print a large number with an exponent. */}}
        value: {{ kindIs "string" $value | ternary $value (toJson $value) | quote }}
      {{- end }}
    {{- if has .role (list "controller" "acceptor" "pageserver") }}
    envFrom:
      - secretRef: {name: {{ $values.secrets.objectStore | quote }}}
    {{- end }}
    # No probe of liveness: a node also fails this while it drains or waits for others.
    readinessProbe:
      httpGet: {scheme: HTTPS, port: 7490, path: /health}
      periodSeconds: 2
    volumeMounts:
      - {name: disk, mountPath: /var/lib/silt}
      - {name: secrets, mountPath: /etc/silt/secrets, readOnly: true}
      {{- if eq .role "controller" }}
      - {name: etcd, mountPath: /etc/silt/etcd, readOnly: true}
      {{- end }}
volumes:
  - name: secrets
    secret:
      secretName: {{ $values.secrets.roles | quote }}
      defaultMode: 0440
      items: [{key: {{ .role }}.toml, path: {{ .role }}.toml}]
  {{- if eq .role "controller" }}
  - name: etcd
    secret: {secretName: {{ $values.secrets.etcd | quote }}, defaultMode: 0440}
  {{- end }}
  {{- if not $own.disk }}
  - name: disk
    emptyDir: {}
  {{- end }}
{{- end }}
