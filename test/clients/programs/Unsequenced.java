import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** A producer that neither numbers its batches nor retries them. It prints a failure as offset -1. */
public class Unsequenced {
    public static void main(String[] args) {
        // The short age only makes it notice a move within the test.
        Map<String, Object> settings = Map.of("bootstrap.servers", args[0],
            "enable.idempotence", false, "retries", 0, "metadata.max.age.ms", 1000);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            new BufferedReader(new InputStreamReader(System.in)).lines().forEach(line ->
                producer.send(new ProducerRecord<>(args[1], line.split("-")[0], line), (at, failure) ->
                    System.out.println(at.partition() + " " + (failure == null ? at.offset() : -1) + " " + line)));
        }
    }
}
