{{- /*
Refuses the removal of an undrained node. A rollback renders no template, and runs the hooks of
its target, so every revision has this one. That of a founding phase refuses any running node.
*/}}
{{- $name := .Release.Name }}
{{- $isRunning := eq .Values.phase "run" }}
{{- $nodeCount := ternary (int .Values.nodeCount) 0 $isRunning }}
{{- $currentCount := dig "spec" "replicas" 0 (lookup "apps/v1" "StatefulSet" .Release.Namespace $name) | int }}
{{- $labels := dict "root" . "component" "check-drained" }}
{{- $urls := list }}
{{- range list 1 2 3 }}
{{- $urls = append $urls (printf "https://%s-%d.%s.%s.svc:%d" $name . $name $.Release.Namespace (int $.Values.basePort)) }}
{{- end }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}-check-drained
  labels: {{- include "freshpipe.labels" $labels | nindent 4 }}
  annotations:
    helm.sh/hook: pre-rollback{{ if lt $nodeCount $currentCount }},pre-upgrade{{ end }}
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
    helm.sh/hook-output-log-policy: hook-failed
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {{- include "freshpipe.labels" $labels | nindent 8 }}
    spec:
      restartPolicy: Never
      {{- include "freshpipe.pod" . | nindent 6 }}
      volumes:
        - {name: secret, secret: {secretName: {{ $name }}-hook, defaultMode: 0440}}
        - {name: tmp, emptyDir: {}}
      containers:
        - name: check-drained
          {{- include "freshpipe.container" . | nindent 10 }}
          args:
            - chart
            - check-drained
            - --node-count={{ $nodeCount }}
            - --url={{ join "," $urls }}
            - --ca-file=/etc/freshpipe/ca.pem
            - --token-file=/etc/freshpipe/token
          resources:
            requests: {cpu: 100m, memory: 256Mi}
            limits: {memory: 256Mi}
          volumeMounts:
            - {name: secret, mountPath: /etc/freshpipe, readOnly: true}
            - {name: tmp, mountPath: /tmp}
