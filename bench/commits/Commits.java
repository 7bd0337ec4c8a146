// Reads a backlog, and commits after each poll. Arguments: brokers, topic and group, java-async or java-sync, events.

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

public class Commits {
    static long answered, failed, slowestMs;

    public static void main(String[] args) {
        Map<String, Object> settings =
            Map.of("bootstrap.servers", args[0], "group.id", args[1], "auto.offset.reset", "earliest", "enable.auto.commit", false);
        var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        consumer.subscribe(List.of(args[1]));
        long backlog = Long.parseLong(args[3]), giveUp = System.currentTimeMillis() + 120_000;
        long events = 0, commits = 0, began = 0;
        while ((events < backlog || answered < commits) && System.currentTimeMillis() < giveUp) {
            int polled = consumer.poll(Duration.ofMillis(100)).count();
            if (polled == 0) continue;
            long now = System.currentTimeMillis();
            if (began == 0) began = now;
            events += polled;
            commits++;
            if (args[2].equals("java-sync")) {
                consumer.commitSync();
                answer(now, null);
            } else {
                consumer.commitAsync((offsets, error) -> answer(now, error));
            }
        }
        System.out.printf("%d events a second; %d commits, %d answered, %d failed; the slowest took %d ms%n",
            events * 1000 / (System.currentTimeMillis() - began), commits, answered, failed, slowestMs);
        Runtime.getRuntime().halt(0);
    }

    static void answer(long sentMs, Exception error) {
        answered++;
        if (error != null) failed++;
        slowestMs = Math.max(slowestMs, System.currentTimeMillis() - sentMs);
    }
}
