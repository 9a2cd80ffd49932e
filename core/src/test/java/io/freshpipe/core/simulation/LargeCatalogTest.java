package io.freshpipe.core.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.compute.feature.ProgramCompiler;
import io.freshpipe.core.compute.pipeline.GroupCombiner;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.ReplayQueue;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many views or expressions cause no long step, and are readable once they are {@code READY}. */
class LargeCatalogTest {
  private static final String FEATURES =
      "entity: card, features: {total: {stream: payments, function: count, window: 1h}}";
  private static final String DERIVED_VERSION =
      "views: {cards: {version: 2, %s, derived: {%s}}}"
          .formatted(FEATURES, repeatEntry("sum_#: total + #", 300));

  private final DirectedCluster test = new DirectedCluster(3, 1);

  @BeforeEach
  void createView() {
    test.applyPipeline(
        1,
        "streams: {payments: {retention: 1d, fields: {card: string}, keys: {card: card}}}\n"
            + "views: {cards: {version: 1, %s}}".formatted(FEATURES));
    test.waitUntilReady("cards", 1);
  }

  @AfterEach
  void closeCluster() {
    test.close();
  }

  @Test
  void versionThatReplaysNothingIsReadyAndCompiledWhenApplyReturns() {
    List<AdminResult> results = new ArrayList<>();
    test.cluster.sendAdminCommand(
        test.cluster.pickMachine(), new AdminCommand.Apply(DERIVED_VERSION, 0), results::add);
    test.waitUntil(() -> !results.isEmpty() || isReady(getCatalog().findView("cards", 2)));

    assertThat(isReady(getCatalog().findView("cards", 2))).isTrue();
    assertAnswersAtOnce(2);
  }

  @Test
  void restartedNodeIsReadyOnlyOnceItHasCompiled() {
    test.applyPipeline(1, DERIVED_VERSION);
    test.waitUntilReady("cards", 2);
    SimulatedMachine machine = test.cluster.getMachines().getFirst();
    machine.killProcess();
    // This slows each background slice too.
    machine.setExtraDiskNanos(40 * Timeline.MILLISECOND);
    machine.startProcess();

    test.waitUntil(() -> machine.getProcess() != null && getNode().findUnreadyReason() == null);

    assertAnswersAtOnce(2);
  }

  @Test
  void replaysTakeTurns() {
    String views = repeatEntry("view_#: {version: 1, " + FEATURES + "}", 100);
    test.cluster.sendAdminCommand(
        test.cluster.pickMachine(), new AdminCommand.Apply("views: {" + views + "}", 0), _ -> {});

    test.waitUntil(
        () -> {
          assertThat(getNode().collectMetrics().report().views())
              .filteredOn(view -> !isReady(getCatalog().findView(view.viewId())))
              .filteredOn(view -> !view.partitions().isEmpty())
              .hasSizeLessThanOrEqualTo(32);
          return getCatalog().views().stream().filter(LargeCatalogTest::isReady).count() == 101;
        });
  }

  @Test
  void changeOfOneViewDoesNotSendTheOthers() {
    long smallCatalogBytes = measureApplyBytes("first");
    test.applyPipeline(
        1, "views: {" + repeatEntry("view_#: {version: 1, " + FEATURES + "}", 300) + "}");
    test.waitUntil(() -> getCatalog().views().stream().allMatch(LargeCatalogTest::isReady));
    // The combination of the views' groups has its own traffic.
    test.waitUntil(
        () ->
            getCatalog().regrouping() == null
                && GroupCombiner.planCombination(getCatalog()) == null);

    long largeCatalogBytes = measureApplyBytes("last");

    assertThat(largeCatalogBytes).isLessThanOrEqualTo(3 * smallCatalogBytes);
  }

  @Test
  void versionThatReplaysNothingWaitsForNoReplay() {
    String views = repeatEntry("view_#: {version: 1, " + FEATURES + "}", 40);
    Catalog catalog = PipelineCompiler.apply(getCatalog(), "views: {" + views + "}", 0).catalog();
    catalog =
        PipelineCompiler.apply(catalog, DERIVED_VERSION, test.timeline.getWallMillis()).catalog();
    ViewEntry version = catalog.findView("cards", 2).withState(ViewState.REPLAYING, null);
    List<ViewEntry> versions = new ArrayList<>(catalog.views());
    versions.set(versions.size() - 1, version);

    assertThat(ReplayQueue.listAdmittedVersions(catalog.withViews(versions)))
        .hasSize(33)
        .contains(version);
  }

  @Test
  void groupCompilesOneExpressionInEachSlice() {
    String features =
        repeatEntry("n_#: {stream: payments, function: count, window: 1h, where: card = '#'}", 5);
    test.applyPipeline(
        1, "views: {cards: {version: 2, entity: card, features: {" + features + "}}}");
    ProgramCompiler compiler =
        new ProgramCompiler(getCatalog().groups().getLast().definition(), getCatalog());

    for (int slice = 0; slice < 5; slice++) {
      assertThat(compiler.runSlice()).isNull();
    }
    assertThat(compiler.runSlice()).isNotNull();
  }

  /** Returns what all nodes send until a new view is {@code READY}. */
  private long measureApplyBytes(String view) {
    long startBytes = sumSentBytes();
    test.applyPipeline(1, "views: {%s: {version: 1, %s}}".formatted(view, FEATURES));
    test.waitUntilReady(view, 1);
    return sumSentBytes() - startBytes;
  }

  private long sumSentBytes() {
    return test.cluster.getMachines().stream()
        .mapToLong(machine -> machine.getProcess().getNode().collectMetrics().sentFrameBytes())
        .sum();
  }

  private void assertAnswersAtOnce(int version) {
    List<Response> responses = new ArrayList<>();
    Request read = new Request.Read(1, 0, "cards", version, "c".getBytes(UTF_8), 0, false, 0);
    test.cluster.findProcess(1).runOnLoop(() -> getNode().onClientRequest(read, responses::add));
    // The clock check takes one round trip.
    test.timeline.runFor(5 * Timeline.MILLISECOND);
    assertThat(responses).singleElement().isInstanceOf(Response.Context.class);
  }

  private static boolean isReady(ViewEntry view) {
    return view != null && view.state() == ViewState.READY;
  }

  private static String repeatEntry(String template, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> template.replace("#", String.valueOf(index)))
        .collect(Collectors.joining(", "));
  }

  private SimulatedNode getNode() {
    return test.cluster.findProcess(1).getNode();
  }

  private Catalog getCatalog() {
    return getNode().getMetadata().catalog();
  }
}
