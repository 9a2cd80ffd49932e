{{/* Takes the root context and a component. */}}
{{- define "freshpipe.labels" -}}
app.kubernetes.io/name: freshpipe
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .component }}
{{- end }}

{{- define "freshpipe.claimSpec" -}}
accessModes: [ReadWriteOnce]
{{- with .Values.storage.className }}
storageClassName: {{ quote . }}
{{- end }}
resources:
  requests:
    storage: {{ .Values.storage.size | quote }}
{{- end }}

{{/* The fields that every container has. */}}
{{- define "freshpipe.container" -}}
image: {{ printf "%s:%s" .Values.image.repository (.Values.image.tag | default .Chart.AppVersion) | quote }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
command: [freshpipe]
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* The fields that every pod has. */}}
{{- define "freshpipe.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
{{- end }}

{{/*
The pod of a node, or of the Job that creates its volume. Both are scheduled alike, since a volume
stays in the zone of its first pod. It ends within the main container, which the caller continues.
Takes the root context, a component, and for a Job the ordinal and requiresSpread.
*/}}
{{- define "freshpipe.nodePod" -}}
{{- $values := .root.Values }}
{{- $name := .root.Release.Name }}
{{- $readsZone := and $values.zoneLabel (not .ordinal) }}
{{- $usesApi := or $values.zoneLabel .ordinal -}}
{{ include "freshpipe.pod" .root }}
serviceAccountName: {{ $name }}
{{- with $values.priorityClassName }}
priorityClassName: {{ quote . }}
{{- end }}
{{- if $values.onePodPerNode }}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "freshpipe.labels" . | nindent 12 }}
{{- end }}
{{- with $values.zoneLabel }}
topologySpreadConstraints:
  - topologyKey: {{ quote . }}
    maxSkew: 1
    whenUnsatisfiable: {{ if $.requiresSpread }}DoNotSchedule{{ else }}ScheduleAnyway{{ end }}
    nodeTaintsPolicy: Honor
    labelSelector:
      matchLabels: {{- include "freshpipe.labels" $ | nindent 8 }}
{{- end }}
volumes:
  - {name: secret, secret: {secretName: {{ $name }}, defaultMode: 0440}}
  - {name: config, emptyDir: {medium: Memory}}
  # The JVM unpacks native libraries there.
  - {name: tmp, emptyDir: {}}
  {{- if .ordinal }}
  - {name: data, persistentVolumeClaim: {claimName: data-{{ $name }}-{{ .ordinal }}}}
  {{- end }}
  {{- if $usesApi }}
  - name: account
    projected:
      sources:
        - serviceAccountToken: {path: token}
        - configMap: {name: kube-root-ca.crt}
  {{- end }}
  {{- range $values.extraVolumes }}
  - {{ toJson . }}
  {{- end }}
initContainers:
  - name: configure
    {{- include "freshpipe.container" .root | nindent 4 }}
    args:
      - chart
      - configure
      - --secret-dir=/etc/freshpipe
      - --output=/run/freshpipe/node.yaml
      # The volume's root has lost+found.
      - --data-dir=/var/lib/freshpipe/data
      - --base-port={{ int $values.basePort }}
      - {{ printf "--settings=%s" (toJson $values.config) | quote }}
      {{- if .ordinal }}
      - --pod={{ $name }}-{{ .ordinal }}
      - --founding-count={{ int $values.nodeCount }}
      {{- else }}
      - --pod=$(POD_NAME)
      - --machine=$(NODE_NAME)
      {{- end }}
      {{- if $readsZone }}
      - {{ printf "--zone-label=%s" $values.zoneLabel | quote }}
      {{- end }}
      {{- if $usesApi }}
      - --account-dir=/run/account
      {{- end }}
    env:
      - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
      - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
      {{- range $values.extraEnv }}
      - {{ toJson . }}
      {{- end }}
    resources: {{ toJson $values.resources }}
    volumeMounts:
      {{- include "freshpipe.mounts" .root | nindent 6 }}
      {{- if $usesApi }}
      - {name: account, mountPath: /run/account, readOnly: true}
      {{- end }}
containers:
  - name: {{ .component }}
    {{- include "freshpipe.container" .root | nindent 4 }}
    env:
      - {name: CPU_COUNT, valueFrom: {resourceFieldRef: {resource: requests.cpu}}}
      - name: FRESHPIPE_NODE_JAVA_OPTIONS
        value: {{ printf "%s%s" (ternary "-XX:ActiveProcessorCount=$(CPU_COUNT) " "" (not (empty (dig "requests" "cpu" "" $values.resources)))) $values.javaOptions | quote }}
      {{- range $values.extraEnv }}
      - {{ toJson . }}
      {{- end }}
    resources: {{ toJson $values.resources }}
    volumeMounts:
      {{- include "freshpipe.mounts" .root | nindent 6 }}
{{- end }}

{{- define "freshpipe.mounts" -}}
- {name: secret, mountPath: /etc/freshpipe, readOnly: true}
- {name: config, mountPath: /run/freshpipe}
- {name: data, mountPath: /var/lib/freshpipe}
- {name: tmp, mountPath: /tmp}
{{- range .Values.extraVolumeMounts }}
- {{ toJson . }}
{{- end }}
{{- end }}
