{{- /* Renders nothing. `helm template` has no cluster, so its lookups are empty. */}}
{{- $name := .Release.Name }}
{{- $namespace := .Release.Namespace }}
{{- $phase := .Values.phase }}

{{- if ne $phase "run" }}
  {{- if lookup "apps/v1" "StatefulSet" $namespace $name }}
    {{- fail (printf "phase=%s is refused, since the release %s is running; use phase=run" $phase $name) }}
  {{- end }}
  {{- range (lookup "v1" "PersistentVolumeClaim" $namespace "").items }}
    {{- if regexMatch (printf "^data-%s-[0-9]+$" $name) .metadata.name }}
      {{- fail (printf "phase=%s is refused, since the volume %s exists; use phase=run, or uninstall the release and delete all of its volumes" $phase .metadata.name) }}
    {{- end }}
  {{- end }}
{{- else }}
  {{- range (lookup "batch/v1" "Job" $namespace "").items }}
    {{- if and (regexMatch (printf "^%s-(format|restore)-[0-9]+$" $name) .metadata.name) (not .status.succeeded) }}
      {{- fail (printf "phase=run is refused, since the Job %s has not succeeded" .metadata.name) }}
    {{- end }}
  {{- end }}
{{- end }}

{{- if lookup "v1" "ServiceAccount" $namespace "default" }}
  {{- $secret := lookup "v1" "Secret" $namespace $name }}
  {{- if not $secret }}
    {{- fail (printf "the namespace %s has no Secret %s; run 'freshpipe init --kubernetes %s --namespace %s', and apply its secret.yaml" $namespace $name $name $namespace) }}
  {{- end }}
  {{- $nodeIds := (index $secret.data "pods.yaml" | b64dec | fromYaml).node_ids }}
  {{- $running := dig "spec" "replicas" 0 (lookup "apps/v1" "StatefulSet" $namespace $name) | int }}
  {{- range untilStep (add1 $running | int) (add1 .Values.nodeCount | int) 1 }}
    {{- if not (hasKey $nodeIds (toString .)) }}
      {{- fail (printf "the Secret has no node for the pod %s-%d; run 'freshpipe init add-node', and apply secret.yaml" $name .) }}
    {{- end }}
  {{- end }}
{{- end }}
