package io.freshpipe.cli.export;

import io.freshpipe.cli.admin.ClientOptions;
import io.freshpipe.cli.admin.ProgressLine;
import io.freshpipe.cli.backfill.InputOptions;
import io.freshpipe.cli.backfill.LabelReader;
import io.freshpipe.cli.error.CommandException;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.ViewLookup;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Writes events with the context that a decision on each got, or would have got. */
@Command(
    name = "training-set",
    description = {
      "Writes a row for each selected event, with the features that a decision on it got or would have got.",
      "Lists the rows of --events that have no stored event, and then exits 1."
    },
    footer = {
      "%nExamples:",
      "  freshpipe training-set payments --view card_activity --events labels.csv --output train.parquet",
      "  freshpipe training-set payments --view card_activity:2 --view merchant_activity --sample 0.01 --output sample.parquet"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class TrainingSetCommand implements Callable<Integer> {
  private static final Pattern VIEW_PATTERN = Pattern.compile("([^:]+)(?::([1-9]\\d{0,8}))?");

  /** With this share of all records selected, reading the others costs less than listing keys. */
  private static final double MIN_RECORD_SHARE_FOR_ALL_KEYS = 0.25;

  /** Which events precede a live event. */
  enum Order {
    ARRIVAL,
    EVENT_TIME
  }

  @Spec private CommandSpec spec;

  @Mixin private ClientOptions options;

  @Mixin private ExportOptions exportOptions;

  @Mixin private InputOptions inputOptions;

  @Parameters(index = "0", paramLabel = "STREAM", description = "The stream's name.")
  private String streamName;

  @Option(
      names = "--view",
      required = true,
      paramLabel = "VIEW[:VERSION]",
      description = "A READY version; by default the active one. Repeatable.")
  private List<String> viewNames;

  @Option(
      names = "--events",
      paramLabel = "FILE",
      description =
          "A Parquet, JSON Lines or CSV file, or a directory of them, with the events' ids, times and a key. Its other columns pass through.")
  private @Nullable Path labelFile;

  @Option(
      names = "--sample",
      paramLabel = "FRACTION",
      description = "Selects this share of the events, the same in every run.")
  private double sampleFraction = 1;

  @Option(
      names = "--order",
      paramLabel = "arrival|event_time",
      description =
          "arrival (default) gives a live event its served context; event_time treats all events as imported.")
  private Order order = Order.ARRIVAL;

  private final ObjectNode summary = JsonMapper.shared().createObjectNode();
  private long rowCount;
  private long missingCount;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException, ExecutionException {
    if (!(sampleFraction > 0 && sampleFraction <= 1)) {
      throw new ParameterException(
          spec.commandLine(),
          "--sample is " + sampleFraction + "; expected a fraction above 0 and at most 1");
    }
    if (sampleFraction < 1 && labelFile != null) {
      throw new ParameterException(spec.commandLine(), "pass only one of --events and --sample");
    }
    OutputFile output = exportOptions.createOutputFile();
    LabelReader labelReader = labelFile == null ? null : new LabelReader(labelFile, inputOptions);
    String labelVersion = labelReader == null ? "" : labelReader.describeInput();
    WorkDatabase.startLoadingLibrary();
    try (FreshpipeClient client = options.connectClient();
        ProgressLine progress = new ProgressLine(options.getErr())) {
      Catalog catalog =
          ViewLookup.fetchTable(client, viewNames.stream().map(this::parseVersion).toList())
              .catalog();
      StreamSchema stream = catalog.requireStream(streamName);
      List<ContextTable.View> views = selectViews(catalog, stream);
      String description =
          "training-set "
              + List.of(
                  exportOptions.describeEvents(stream),
                  views.stream().map(ContextTable.View::describeRows).toList(),
                  labelVersion,
                  sampleFraction,
                  order);
      try (ScanJob job = new ScanJob(client, output, description, catalog.streams(), progress)) {
        writeRows(job, stream, views, labelReader, output, progress);
        job.markComplete();
      }
    }
    ExportOptions.printSummary(
        options, output, rowCount, summary.put("missing_events", missingCount));
    return missingCount > 0 ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  private List<ContextTable.View> selectViews(Catalog catalog, StreamSchema stream) {
    List<ViewDefinition> views =
        viewNames.stream().map(name -> selectView(catalog, stream, name)).distinct().toList();
    List<String> names = views.stream().map(ViewDefinition::name).toList();
    return views.stream()
        .map(
            view -> {
              String suffix =
                  Collections.frequency(names, view.name()) > 1 ? "_v" + view.version() : "";
              return ContextTable.View.create(view, view.name() + suffix, catalog);
            })
        .toList();
  }

  private ViewLookup.Version parseVersion(String name) {
    Matcher match = VIEW_PATTERN.matcher(name);
    if (!match.matches()) {
      throw new ParameterException(
          spec.commandLine(), "--view is '" + name + "'; expected VIEW or VIEW:VERSION");
    }
    return new ViewLookup.Version(
        match.group(1),
        match.group(2) == null ? Catalog.ACTIVE_VERSION : Integer.parseInt(match.group(2)));
  }

  private ViewDefinition selectView(Catalog catalog, StreamSchema stream, String name) {
    ViewLookup.Version version = parseVersion(name);
    ViewDefinition view = catalog.requireReadyView(version.view(), version.number());
    if (stream.keys().stream().noneMatch(key -> key.entityId() == view.entityId())) {
      throw new CommandException(
          "stream '%s' has no key for the entity '%s' of view '%s'"
              .formatted(stream.name(), view.entity(), view.name()));
    }
    return view;
  }

  private void writeRows(
      ScanJob job,
      StreamSchema stream,
      List<ContextTable.View> views,
      @Nullable LabelReader labelReader,
      OutputFile output,
      ProgressLine progress)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    EventTable events = new EventTable(job, stream);
    Labels labels = labelReader == null ? null : new Labels(job, events, stream, labelReader);
    List<ContextTable> contexts = createContextTables(stream, views);
    List<OutputFile.Column> columns = new ArrayList<>(events.listTrainingColumns());
    columns.addAll(labels == null ? List.of() : labels.listOtherColumns(output, progress));
    views.forEach(view -> columns.addAll(view.columns()));
    columns.add(ContextTable.createIncompleteColumn(contexts));
    OutputFile.checkNames(columns);
    ObjectNode types = summary.putObject("columns");
    columns.forEach(column -> types.put(column.name(), column.sqlType()));

    EventSelection selection = exportOptions.createSelection(job, stream, sampleFraction);
    ScanQuery.Kind kind =
        order == Order.ARRIVAL
            ? ScanQuery.Kind.ARRIVAL_CONTEXTS
            : ScanQuery.Kind.EVENT_TIME_CONTEXTS;
    String source = Labels.MATCHED_ROWS;
    boolean scansAllKeys = false;
    boolean mayLackCopies = stream.keys().size() > 1;
    if (labels == null) {
      events.fetchEvents(selection, _ -> ScanQuery.LATEST_OFFSET);
      scansAllKeys = job.computeRecordShare(EventTable.NAME) >= MIN_RECORD_SHARE_FOR_ALL_KEYS;
      for (ContextTable context : scansAllKeys ? contexts : List.<ContextTable>of()) {
        context.queueScansOfAllKeys(job, kind, selection);
      }
      EventCopies copies = new EventCopies(stream);
      source = copies.selectDistinctEvents(job, /* alignsResends= */ false);
      mayLackCopies = copies.mayLackCopies(job.getDatabase());
    } else {
      labels.fetchEvents(selection);
    }
    for (ContextTable context : scansAllKeys ? List.<ContextTable>of() : contexts) {
      context.submitScans(
          job, kind, selection, labels == null ? source : EventTable.NAME, labels != null);
    }
    job.awaitAllScans();
    if (mayLackCopies) {
      RetryCopies copies = new RetryCopies(job, stream);
      for (ContextTable context : contexts) {
        context.fetchRetryContexts(job, kind, copies, source);
      }
    }

    String joins = contexts.stream().map(ContextTable::getJoinClause).collect(Collectors.joining());
    rowCount =
        output.writeRows(
            job,
            columns,
            source + joins,
            labels == null ? "events.time, events.id, events.key" : "matches.row_number");
    if (labels != null) {
      missingCount =
          labels.reportUnmatchedLabels(
              exportOptions.getStartTime(), exportOptions.getEndTime(), output, progress);
    }
  }

  private static List<ContextTable> createContextTables(
      StreamSchema stream, List<ContextTable.View> views) {
    List<ContextTable> tables = new ArrayList<>();
    for (StreamSchema.KeyBinding key : stream.keys()) {
      List<ContextTable.View> entityViews =
          views.stream().filter(view -> view.definition().entityId() == key.entityId()).toList();
      if (!entityViews.isEmpty()) {
        tables.add(new ContextTable(key, entityViews, tables));
      }
    }
    return tables;
  }
}
