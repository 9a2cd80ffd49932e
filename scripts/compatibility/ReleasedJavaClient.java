import io.freshpipe.client.FreshpipeClient;

// Connects with the Java client on the class path. The argument is a node's URL.
void main(String[] arguments) {
  FreshpipeClient.builder().bootstrap(arguments[0]).connect().close();
}
