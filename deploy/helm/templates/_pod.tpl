{{/* A pod's spec. Takes a dictionary with `root`, `role` and perhaps `zone`. */}}
{{- define "silt.pod" -}}
{{- $values := .root.Values }}
{{- $own := get $values.roles .role }}
{{- $placed := get $values.roles (include "silt.placedAs" .) }}
{{- $nodeSelector := deepCopy ($placed.nodeSelector | default dict) }}
{{- with .zone }}
{{- $_ := set $nodeSelector "topology.kubernetes.io/zone" . }}
{{- end -}}
serviceAccountName: {{ .root.Release.Name }}-{{ .role }}
automountServiceAccountToken: false
# Their names would begin with SILT_.
enableServiceLinks: false
# A node drains for four minutes, since autoscalers kill a pod after ten. That leaves a compute host
# six to save unlogged tables, of the ten that it may take.
terminationGracePeriodSeconds: 900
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
    {{- if and (eq .role "compute") (ne $own.privileges "none") }}
    command: [tini, --, sh, -euc]
    args:
      - |
        # Kubernetes can make these two a likelier victim of a lack of memory than the computes.
        echo 0 >/proc/$PPID/oom_score_adj
        echo 0 >/proc/self/oom_score_adj
        group=/sys/fs/cgroup$(sed -n 's/^0:://p' /proc/self/cgroup)
        if [ -e "$group/memory.oom.group" ]; then
          [ -w "$group" ] || mount -o remount,bind,rw /sys/fs/cgroup
          echo 0 >"$group/memory.oom.group"
          # The host must be alone in its control group to make others in it.
          mkdir -p "$group/init"
          echo $PPID >"$group/init/cgroup.procs"
        fi
        exec silt serve compute
    securityContext:
      {{- if eq $own.privileges "all" }}
      privileged: true
      {{- else }}
      # The runtimes' default profiles forbid `mount` and `pivot_root`. Each compute has a filter of its own.
      seccompProfile: {type: Unconfined}
      appArmorProfile: {type: Unconfined}
      capabilities:
        drop: [ALL]
        add: [CHOWN, DAC_OVERRIDE, FOWNER, KILL, SETGID, SETUID, SYS_ADMIN, SYS_NICE, SYS_PTRACE, SYS_RESOURCE]
      {{- end }}
    {{- else }}
    args: [serve, {{ .role }}]
    securityContext:
      allowPrivilegeEscalation: false
      {{- if eq .role "compute" }}
      # For the threads that commits and page reads wait for.
      capabilities: {add: [SYS_NICE]}
      {{- else }}
      capabilities: {drop: [ALL]}
      {{- end }}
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
    {{- if and $values.secrets.objectStore (has .role (list "controller" "acceptor" "pageserver")) }}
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
