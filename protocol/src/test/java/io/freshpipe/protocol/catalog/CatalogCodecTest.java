package io.freshpipe.protocol.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogCodecTest {
  @Test
  void addedKeyHasAFixedEncoding() {
    StreamSchema stream =
        new StreamSchema(
            1,
            "s",
            9,
            List.of(),
            List.of(
                new StreamSchema.KeyBinding(1, "a", 0),
                new StreamSchema.KeyBinding(2, "b", 1, 5, 6, null)),
            "i",
            "t",
            List.of());
    Catalog catalog = new Catalog(List.of(stream), List.of(), 1);
    ByteWriter output = new ByteWriter();

    CatalogCodec.write(catalog, output);

    assertThat(HexFormat.of().formatHex(output.toByteArray()))
        .isEqualTo("0201010173090002010161000201620101690174000200000506000001");
    assertThat(CatalogCodec.read(new ByteReader(output.toByteArray()))).isEqualTo(catalog);
  }
}
