import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** The Java client. See ./run for what a producer does. */
public class Producer {
    public static void main(String[] args) {
        String topic = args[1], value = args[3];
        long rate = Long.parseLong(args[2]);
        Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", args[0]));
        for (int i = 4; i < args.length; i++) {
            String[] setting = args[i].split("=", 2);
            settings.put(setting[0], setting[1]);
        }
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        producer.partitionsFor(topic);

        System.out.println("begun");
        long began = System.nanoTime();
        for (long next = 0; ; next++) {
            long number = next;
            LockSupport.parkNanos(began + number * 1_000_000_000 / rate - System.nanoTime());
            producer.send(new ProducerRecord<>(topic, Long.toString(number), value), (at, failure) -> {
                if (failure != null) {
                    failure.printStackTrace();
                    Runtime.getRuntime().halt(1);
                }
                if (number % 23 == 0) {
                    System.out.println(number + " " + at.partition() + " " + at.offset());
                }
            });
        }
    }
}
