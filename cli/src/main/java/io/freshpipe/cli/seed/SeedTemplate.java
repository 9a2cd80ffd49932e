package io.freshpipe.cli.seed;

import io.freshpipe.bench.workload.Scale;
import io.freshpipe.bench.workload.SeededHistory;
import io.freshpipe.bench.workload.SeededKeys;
import io.freshpipe.bench.workload.Workload;
import io.freshpipe.bench.workload.WorkloadFile;
import io.freshpipe.cli.error.CommandException;
import io.freshpipe.core.compute.pipeline.ApplyOptions;
import io.freshpipe.core.compute.pipeline.EvaluationRulesPlanner;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.storage.history.PartitionHistory;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.server.disk.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** A directory with one partition's segments and rows on day 35, and their description. */
public record SeedTemplate(
    Path directory, WorkloadFile file, SeededHistory history, long recordCount) {
  public static final int PARTITION = 0;
  private static final int FORMAT_VERSION = 3;
  private static final String MANIFEST_NAME = "template.json";

  private record Manifest(
      int formatVersion, WorkloadFile workload, SeededHistory history, long recordCount) {}

  /** Reads only the manifest, which is all that a load generator needs. */
  public static SeedTemplate open(Path directory) throws IOException {
    Path path = directory.resolve(MANIFEST_NAME);
    Manifest manifest;
    try {
      manifest = JsonMapper.shared().readValue(Files.readString(path), Manifest.class);
    } catch (JacksonException e) {
      throw new IOException(
          path + " is not from 'freshpipe bench seed': " + e.getOriginalMessage(), e);
    }
    if (manifest.formatVersion != FORMAT_VERSION) {
      throw new CommandException(
          path + " has format version " + manifest.formatVersion + ", expected " + FORMAT_VERSION);
    }
    return new SeedTemplate(directory, manifest.workload, manifest.history, manifest.recordCount);
  }

  void writeManifest() throws IOException {
    Files.writeString(
        directory.resolve(MANIFEST_NAME),
        JsonMapper.shared()
            .writeValueAsString(new Manifest(FORMAT_VERSION, file, history, recordCount)));
  }

  public DataDirectory openData() throws IOException {
    return DataDirectory.openDirectory(directory.resolve("data"), "template", 1);
  }

  static Path getHistoryDirectory(DataDirectory data, int partition) {
    return data.getFilesDirectory()
        .resolve(PartitionHistory.getPartitionPath(partition))
        .resolve("history");
  }

  Workload createWorkload(int nodeCount) {
    return new Workload(file, new Scale(nodeCount, 1, 0, 1, "", 1, 1, true));
  }

  public Catalog compileCatalog() {
    return EvaluationRulesPlanner.updateRules(
        applyVersion(Catalog.EMPTY, SeededKeys.SEEDED_VERSION), Catalog.EMPTY.nextViewId());
  }

  /** Returns {@link #compileCatalog} with a paused rebuild of each view. */
  Catalog compileCatalogWithReplays() {
    Catalog catalog = applyVersion(compileCatalog(), SeededKeys.SEEDED_VERSION + 1);
    return catalog.withViews(
        catalog.views().stream()
            .map(view -> view.active() ? view : view.withState(ViewState.PAUSED, null))
            .toList());
  }

  private Catalog applyVersion(Catalog catalog, int version) {
    Map<String, WorkloadFile.ViewSpec> views = new LinkedHashMap<>(file.pipeline().views());
    views.replaceAll((_, view) -> view.withVersion(version));
    return PipelineCompiler.apply(
            catalog,
            new WorkloadFile.Pipeline(file.pipeline().streams(), views).toYaml(),
            new ApplyOptions(0, /* rebuild= */ true, 0))
        .catalog();
  }
}
