package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.RecordCodec;
import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.protocol.rejected.RejectedRecord;
import org.junit.jupiter.api.Test;

class CommandFailureTest {
  @Test
  void unexpectedExceptionBecomesTheResult() {
    CommandEffect effect =
        CommandEffect.evaluateCommand(
            new AdminCommand.Apply(null, 0), TestNodes.createMetadata(4, 3, 2, 2), 1);

    assertThat(effect.catalog()).isNull();
    assertThat(effect.result().message()).contains("NullPointerException", "nothing is changed");
  }

  @Test
  void rejectedRecordWithHalfAnEmojiKeepsItsValue() {
    RecordCodec<RejectedRecord> codec = new RecordCodec<>("record", 1, RejectedRecord.class);
    byte[] value = {(byte) 0xf0, (byte) 0x9f};

    RejectedRecord decoded =
        codec.decodeValue(
            codec.encodeValue(new RejectedRecord(1, "🎁", "amount is '12 \ud83d'", value)));

    assertThat(decoded.clientId()).isEqualTo("🎁");
    assertThat(decoded.reason()).isEqualTo("amount is '12 ?'");
    assertThat(decoded.value()).isEqualTo(value);
  }
}
