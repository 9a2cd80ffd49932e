import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.*;
import io.freshpipe.protocol.message.*;

// Prints the messages of client protocol 1 for ReleasedClientFixturesTest. Run it with the jars of
// release 0.1.0. An element that holds an enum constant is named after that constant.
void main() {
  printMessage("hello", writer -> Handshake.writeHello("token", writer));
  printMessage("hello-reply", writer -> Handshake.writeReply(null, writer));
  printRequest("get-routing", new Request.GetRouting(1, -1));
  printRequest("write", new Request.Write(1, 2, 3, true, new byte[] {4}));
  printRequest("read", new Request.Read(1, 2, "view", 3, new byte[] {4}, 5, true, 6));
  printRequest("inspect", new Request.Inspect(1, 2));
  printRequest("report-source", new Request.ReportSource(1, 2, "source", 3));
  var nodes = List.of(new NodeAddress(4, "peer", "client", "http", "kafka"));
  var table = new RoutingTable(3, nodes, List.of(List.of(4, 5)), List.of(List.of(6)), createCatalog());
  printResponse("routing", new Response.Routing(1, 2, table));
  printResponse("routing-unchanged", new Response.Routing(1, 2, null));
  printResponse("written", new Response.Written(1, 2, 3, BitSet.valueOf(new long[] {4})));
  printResponse("source-watermark", new Response.SourceWatermark(1, 2));
  var watermarks = List.of(new Response.StageWatermark(4, 5, -1));
  printResponse("replica-status", new Response.ReplicaStatus(1, 2, 3, "reason", watermarks));
  for (Stage stage : Stage.values()) {
    printResponse(
        "context-" + stage,
        new Response.Context(1, 2, 3, 4, 5, 6, 7, 8, stage, stage.name(), new byte[] {9}));
  }
  for (ErrorCode code : ErrorCode.values()) {
    printResponse("failure-" + code, new Response.Failure(1, code, 2, 3, code.name()));
  }
}

Catalog createCatalog() {
  var fields =
      Stream.of(FieldType.values()).map(type -> new StreamSchema.Field(type.name(), type)).toList();
  var keys = List.of(new StreamSchema.KeyBinding(3, "card", 0));
  var stream = new StreamSchema(1, "payments", 2, fields, keys, "id", "time", List.of("source"));
  var features =
      Stream.of(FeatureFunction.values())
          .map(each -> new ViewDefinition.Feature(each.name(), 1, each, "value", "where", 6, 3, 2))
          .toList();
  var derived = List.of(new ViewDefinition.Derived("derived", "1"));
  List<ViewEntry> views = new ArrayList<>();
  for (ViewState state : ViewState.values()) {
    var view = new ViewDefinition(views.size() + 1, state.name(), 2, 3, "card", features, derived);
    views.add(new ViewEntry(view, state, true, 4, "failure"));
  }
  return new Catalog(List.of(stream), views, views.size() + 1);
}

void printRequest(String name, Request request) {
  printMessage("request-" + name, writer -> WireCodec.writeRequest(request, writer));
}

void printResponse(String name, Response response) {
  printMessage("response-" + name, writer -> WireCodec.writeResponse(response, writer));
}

void printMessage(String name, Consumer<ByteWriter> encoder) {
  ByteWriter writer = new ByteWriter();
  encoder.accept(writer);
  IO.println(name + "=" + HexFormat.of().formatHex(writer.toByteArray()));
}
