{{- /* One for each role, so that a cloud identity for the bucket reaches no compute host. */}}
{{- range $role, $own := .Values.roles }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  annotations: {{ toJson ($own.serviceAccountAnnotations | default dict) }}
automountServiceAccountToken: false
{{- end }}
