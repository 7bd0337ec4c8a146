import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Reads partition 0 and prints events a second. Arguments: broker, topic, end offset, most seconds. */
public class Late {
    public static void main(String[] args) {
        Map<String, Object> settings = Map.of("bootstrap.servers", args[0], "auto.offset.reset", "earliest");
        long end = Long.parseLong(args[2]), next = 0, began = 0;
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(List.of(new TopicPartition(args[1], 0)));
            while (next < end && (next == 0 || System.nanoTime() - began < Double.parseDouble(args[3]) * 1e9)) {
                for (var r : consumer.poll(Duration.ofSeconds(1))) {
                    if (r.offset() != next) {
                        throw new IllegalStateException("got offset " + r.offset() + ", and wanted " + next);
                    }
                    if (next == 0) {
                        began = System.nanoTime();
                    }
                    next++;
                }
            }
            System.out.println(Math.round(next * 1e9 / (System.nanoTime() - began)));
        }
    }
}
