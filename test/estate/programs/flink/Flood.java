import java.io.FileReader;
import java.util.Properties;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/** Flood SETTINGS_FILE COUNT PADDING writes numbered events to the topic "out". */
public class Flood {
  public static void main(String[] args) throws Exception {
    Properties producer = new Properties();
    producer.load(new FileReader(args[0]));
    var sink = KafkaSink.<String>builder()
        .setKafkaProducerConfig(producer)
        .setRecordSerializer(KafkaRecordSerializationSchema.builder().setTopic("out").setValueSerializationSchema(new SimpleStringSchema()).build())
        .setDeliveryGuarantee(DeliveryGuarantee.AT_LEAST_ONCE)
        .build();

    Configuration settings = new Configuration();
    settings.setString("rest.bind-address", "127.0.0.1");
    var flink = StreamExecutionEnvironment.createLocalEnvironment(1, settings);
    String padding = "x".repeat(Integer.parseInt(args[2]));
    flink.fromSequence(0, Long.parseLong(args[1]) - 1).map(n -> "#" + n + "#" + padding).sinkTo(sink);
    flink.execute();
  }
}
