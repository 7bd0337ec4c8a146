import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.IntPredicate;
import kafka.network.SocketServer;
import kafka.server.BrokerServer;
import kafka.server.KafkaBroker;
import kafka.server.KafkaConfig;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.metadata.BrokerState;
import org.apache.kafka.test.TestUtils;
import org.mockito.Mockito;

/** The Tarn cluster of the test that is running. The Go test starts and ends it. */
record Cluster(String bootstrapServers) {
  static volatile Cluster current;

  /** Of a test's broker settings, only those for creating topics on first use are applied. */
  static void start(int brokers, KafkaConfig config) throws Exception {
    int partitions = config.autoCreateTopicsEnable() ? config.numPartitions() : 0;
    Adapter.say("cluster", String.valueOf(brokers), String.valueOf(partitions));
    String[] answer = Adapter.hear().split("\t");
    current = new Cluster(answer[0]);
    for (String served : answer[1].split(",")) {
      String[] keyAndVersion = served.split(":");
      limitVersion(Short.parseShort(keyAndVersion[0]), Short.parseShort(keyAndVersion[1]));
    }
  }

  /** Many tests loop over all versions of a request, and never ask which the broker serves. */
  private static void limitVersion(short key, short newest) throws ReflectiveOperationException {
    ApiMessageType request = ApiMessageType.fromApiKey(key);
    if (newest < request.highestSupportedVersion(true)) {
      field(ApiMessageType.class, "highestSupportedVersion").set(request, newest);
      field(ApiMessageType.class, "latestVersionUnstable").set(request, false);
    }
  }

  static Field field(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  static UnsupportedOperationException needsInternals(String what) {
    return new UnsupportedOperationException("needs Kafka's internals: " + what);
  }

  Admin admin() {
    return Admin.create(Map.of("bootstrap.servers", bootstrapServers));
  }

  String id() throws Exception {
    try (Admin admin = admin()) {
      return admin.describeCluster().clusterId().get();
    }
  }

  /** Returns a stand-in for one of Kafka's brokers, which knows only what a client could. */
  KafkaBroker broker(KafkaConfig config) {
    String[] addresses = bootstrapServers.split(",");
    String address = addresses[config.brokerId() % addresses.length]; // one class counts from 1
    int port = Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
    SocketServer socket = Mockito.mock(SocketServer.class, call -> port);
    return Mockito.mock(
        BrokerServer.class,
        call ->
            switch (call.getMethod().getName()) {
              case "boundPort" -> port;
              case "brokerState" -> BrokerState.RUNNING;
              case "clusterId" -> id();
              case "config" -> config;
              case "isShutdown" -> false;
              case "socketServer" -> socket;
              case "startup" -> null;
              case "toString" -> address;
              default -> throw needsInternals(call.getMethod().getName());
            });
  }

  Map<String, Uuid> topicIds() throws Exception {
    Map<String, Uuid> ids = new HashMap<>();
    try (Admin admin = admin()) {
      for (var topic : admin.listTopics(new ListTopicsOptions().listInternal(true)).listings().get()) {
        ids.put(topic.name(), topic.topicId());
      }
    }
    return ids;
  }

  /** Waits until a topic has a wanted number of partitions. One that does not exist has none. */
  List<TopicPartitionInfo> awaitPartitions(String topic, IntPredicate wanted) throws Exception {
    try (Admin admin = admin()) {
      TestUtils.waitForCondition(
          () -> wanted.test(partitions(admin, topic).size()), topic + " has other partitions");
      return partitions(admin, topic);
    }
  }

  private static List<TopicPartitionInfo> partitions(Admin admin, String topic) throws Exception {
    try {
      return admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic).partitions();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof UnknownTopicOrPartitionException) {
        return List.of();
      }
      throw e;
    }
  }
}
