import java.time.Duration;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.sink.TransactionNamingStrategy;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/** Numbers BROKERS COUNT NAMING CHECKPOINTS [CHECKPOINT] writes each number below COUNT to the topic "numbers", exactly once. */
public class Numbers {
  public static void main(String[] args) throws Exception {
    Configuration settings = new Configuration();
    settings.set(CheckpointingOptions.CHECKPOINTING_INTERVAL, Duration.ofSeconds(1));
    settings.set(CheckpointingOptions.CHECKPOINTS_DIRECTORY, "file://" + args[3]);
    settings.setString("rest.bind-address", "127.0.0.1");
    if (args.length > 4) {
      settings.set(StateRecoveryOptions.SAVEPOINT_PATH, "file://" + args[4]);
    }

    var source = new DataGeneratorSource<>(n -> n.toString(), Long.parseLong(args[1]), RateLimiterStrategy.perCheckpoint(100), Types.STRING);
    var sink = KafkaSink.<String>builder()
        .setBootstrapServers(args[0])
        .setRecordSerializer(KafkaRecordSerializationSchema.builder().setTopic("numbers").setValueSerializationSchema(new SimpleStringSchema()).build())
        .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
        .setTransactionalIdPrefix("numbers")
        .setTransactionNamingStrategy(TransactionNamingStrategy.valueOf(args[2]))
        // Flink's default of an hour is more than a broker allows, Kafka's or Tarn's.
        .setProperty("transaction.timeout.ms", "900000")
        .build();

    var flink = StreamExecutionEnvironment.createLocalEnvironment(2, settings);
    flink.fromSource(source, WatermarkStrategy.noWatermarks(), "numbers").sinkTo(sink);
    flink.execute();
  }
}
