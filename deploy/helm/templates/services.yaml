# Gives each pod a lasting name. Nodes must find each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: silt
    app.kubernetes.io/instance: {{ .Release.Name | quote }}
  ports:
    - {name: nodes, port: 7400}
    # Only acceptors listen here.
    - {name: term, port: 7400, protocol: UDP}
    - {name: monitor, port: 7490}
{{- range $role, $port := dict "controller" 7480 "gateway" 5432 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  type: {{ $.Values.serviceType | quote }}
  selector: {{- include "silt.labels" (dict "root" $ "role" $role) | nindent 4 }}
  ports:
    - port: {{ $port }}
{{- end }}
