import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.*;

/** A Java producer and consumer on default settings. See drive. Arguments: BROKERS TOPIC SECONDS */
public class Probe {
    static final int GAP_MS = 2, VALUE_BYTES = 600, LAST_WAIT_MS = 5000;

    public static void main(String[] args) throws Exception {
        String brokers = args[0], topic = args[1];
        long lengthMs = 1000 * Long.parseLong(args[2]);
        new Thread(() -> consume(brokers, topic)).start();
        new Thread(() -> produce(brokers, topic, lengthMs)).start();
        Thread.sleep(lengthMs + LAST_WAIT_MS);
        Runtime.getRuntime().halt(0);
    }

    static void produce(String brokers, String topic, long lengthMs) {
        var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", brokers), new StringSerializer(), new ByteArraySerializer());
        long start = System.currentTimeMillis();
        for (long due = start; due < start + lengthMs; due += GAP_MS) {
            java.util.concurrent.locks.LockSupport.parkUntil(due);
            producer.send(new ProducerRecord<>(topic, Long.toString(due), new byte[VALUE_BYTES]));
        }
    }

    static void consume(String brokers, String topic) {
        Map<String, Object> settings = Map.of("bootstrap.servers", brokers, "group.id", topic, "auto.offset.reset", "earliest");
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new ByteArrayDeserializer());
        consumer.subscribe(List.of(topic));
        while (true) {
            for (var event : consumer.poll(Duration.ofSeconds(1))) {
                System.out.println(event.key() + " " + System.currentTimeMillis() + " " + event.partition());
            }
        }
    }
}
