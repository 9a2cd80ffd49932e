{{- if eq .Values.phase "run" }}
{{- $labels := dict "root" . "component" "node" }}
{{- $basePort := int .Values.basePort }}
{{- $portNames := list "https" "kafka" "client" "peer" }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "freshpipe.labels" $labels | nindent 4 }}
spec:
  clusterIP: None
  # A node becomes ready only once it has reached its peers.
  publishNotReadyAddresses: true
  selector: {{- include "freshpipe.labels" $labels | nindent 4 }}
  ports:
    {{- range $index, $name := $portNames }}
    - {name: {{ $name }}, port: {{ add $basePort $index }}}
    {{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-http
  labels: {{- include "freshpipe.labels" $labels | nindent 4 }}
spec:
  selector: {{- include "freshpipe.labels" $labels | nindent 4 }}
  ports:
    - {name: https, port: {{ $basePort }}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "freshpipe.labels" $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "freshpipe.labels" $labels | nindent 6 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "freshpipe.labels" $labels | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ int .Values.nodeCount }}
  ordinals: {start: 1}
  # One node is never ready alone. An upgrade still replaces one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: {{ int .Values.minReadySeconds }}
  selector:
    matchLabels: {{- include "freshpipe.labels" $labels | nindent 6 }}
  volumeClaimTemplates:
    - apiVersion: v1
      kind: PersistentVolumeClaim
      metadata: {name: data}
      spec: {{- include "freshpipe.claimSpec" . | nindent 8 }}
  template:
    metadata:
      labels: {{- include "freshpipe.labels" $labels | nindent 8 }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      # A node may take 75 s to hand over its leaderships.
      terminationGracePeriodSeconds: 80
      {{- include "freshpipe.nodePod" $labels | nindent 6 }}
          args: [node, --config=/run/freshpipe/node.yaml]
          ports:
            {{- range $index, $name := $portNames }}
            - {name: {{ $name }}, containerPort: {{ add $basePort $index }}}
            {{- end }}
          startupProbe:
            httpGet: {scheme: HTTPS, port: https, path: /healthz}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 900
          # A restart adds to an overload, so only a minute without an answer causes one.
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /healthz}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 2
{{- end }}
