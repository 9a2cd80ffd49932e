{{- /* These phases have no StatefulSet, so neither can stay enabled while the nodes run. */}}
{{- if ne .Values.phase "run" }}
{{- $labels := dict "root" . "component" .Values.phase }}
{{- /* A required spread excludes the Nodes without the label, so it needs one that has it. */}}
{{- $requiresSpread := false }}
{{- if .Values.zoneLabel }}
  {{- range (lookup "v1" "Node" "" "").items }}
    {{- $requiresSpread = or $requiresSpread (hasKey (.metadata.labels | default dict) $.Values.zoneLabel) }}
  {{- end }}
{{- end }}
# Each Job waits until all claims are bound.
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "freshpipe.labels" $labels | nindent 4 }}
rules:
  - {apiGroups: [""], resources: [persistentvolumeclaims], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "freshpipe.labels" $labels | nindent 4 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ .Release.Name }}}
subjects:
  - {kind: ServiceAccount, name: {{ .Release.Name }}, namespace: {{ quote .Release.Namespace }}}
{{- range $ordinal := untilStep 1 (add1 .Values.nodeCount | int) 1 }}
---
# The StatefulSet adopts this claim by its name.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-{{ $.Release.Name }}-{{ $ordinal }}
  labels: {{- include "freshpipe.labels" (dict "root" $ "component" "node") | nindent 4 }}
  annotations:
    helm.sh/resource-policy: keep
spec: {{- include "freshpipe.claimSpec" $ | nindent 2 }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $.Release.Name }}-{{ $.Values.phase }}-{{ $ordinal }}
  labels: {{- include "freshpipe.labels" $labels | nindent 4 }}
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {{- include "freshpipe.labels" $labels | nindent 8 }}
      annotations: {{ toJson $.Values.podAnnotations }}
    spec:
      restartPolicy: Never
      {{- include "freshpipe.nodePod" (merge (dict "ordinal" $ordinal "requiresSpread" $requiresSpread) $labels) | nindent 6 }}
          args:
            - {{ $.Values.phase }}
            - --config=/run/freshpipe/node.yaml
            {{- if eq $.Values.phase "restore" }}
            - {{ printf "--backup=%v" (required "phase=restore needs restore.backup" $.Values.restore.backup) | quote }}
            - --role={{ required "phase=restore needs restore.role" $.Values.restore.role }}
            {{- end }}
{{- end }}
{{- end }}
