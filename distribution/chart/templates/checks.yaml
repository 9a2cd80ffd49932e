{{- /* Renders nothing. `helm template` has no cluster, so its lookups are empty. */}}
{{- $name := .Release.Name }}
{{- $namespace := .Release.Namespace }}
{{- $phase := .Values.phase }}
{{- $statefulSet := lookup "apps/v1" "StatefulSet" $namespace $name }}
{{- $claimNames := list }}
{{- range (lookup "v1" "PersistentVolumeClaim" $namespace "").items }}
  {{- if regexMatch (printf "^data-%s-[0-9]+$" $name) .metadata.name }}
    {{- $claimNames = append $claimNames .metadata.name }}
  {{- end }}
{{- end }}

{{- if ne $phase "run" }}
  {{- if $statefulSet }}
    {{- fail (printf "phase=%s is refused, since the release %s is running; use phase=run" $phase $name) }}
  {{- end }}
  {{- if $claimNames }}
    {{- fail (printf "phase=%s is refused, since the volume %s exists; use phase=run, or uninstall the release and delete all of its volumes" $phase (first $claimNames)) }}
  {{- end }}
{{- else }}
  {{- if $statefulSet }}
    {{- $port := (first (first $statefulSet.spec.template.spec.containers).ports).containerPort | int }}
    {{- if ne $port (int .Values.basePort) }}
      {{- fail (printf "basePort cannot change from %d while the release runs, since a replaced pod would find no peer" $port) }}
    {{- end }}
  {{- else }}
    {{- range $claimNames }}
      {{- if gt (splitList "-" . | last | int) (int $.Values.nodeCount) }}
        {{- fail (printf "nodeCount=%d omits the node of the volume %s; raise it, or delete that claim if its node is drained" (int $.Values.nodeCount) .) }}
      {{- end }}
    {{- end }}
  {{- end }}
  {{- range (lookup "batch/v1" "Job" $namespace "").items }}
    {{- if and (regexMatch (printf "^%s-(format|restore)-[0-9]+$" $name) .metadata.name) (not .status.succeeded) }}
      {{- fail (printf "phase=run is refused, since the Job %s has not succeeded" .metadata.name) }}
    {{- end }}
  {{- end }}
{{- end }}

{{- /* Every namespace of a real cluster has this account. */}}
{{- if lookup "v1" "ServiceAccount" $namespace "default" }}
  {{- if and (eq $phase "run") (not $statefulSet) (not $claimNames) }}
    {{- fail (printf "phase=run is refused, since the release %s has no volumes; install it with phase=format or phase=restore first" $name) }}
  {{- end }}
  {{- $secret := lookup "v1" "Secret" $namespace $name }}
  {{- if not $secret }}
    {{- fail (printf "the namespace %s has no Secret %s; run 'freshpipe init --kubernetes %s --namespace %s', and apply its secret.yaml" $namespace $name $name $namespace) }}
  {{- end }}
  {{- $nodeIds := (index $secret.data "pods.yaml" | b64dec | fromYaml).node_ids }}
  {{- $running := dig "spec" "replicas" 0 $statefulSet | int }}
  {{- range untilStep (add1 $running | int) (add1 .Values.nodeCount | int) 1 }}
    {{- if not (hasKey $nodeIds (toString .)) }}
      {{- fail (printf "the Secret has no node for the pod %s-%d; run 'freshpipe init add-node', and apply secret.yaml" $name .) }}
    {{- end }}
  {{- end }}
{{- end }}
