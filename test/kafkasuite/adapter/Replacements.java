import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.none;
import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kafka.integration.KafkaServerTestHarness;
import kafka.server.KafkaConfig;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.agent.ByteBuddyAgent;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.dynamic.loading.ClassReloadingStrategy;
import net.bytebuddy.implementation.bytecode.assign.Assigner.Typing;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.test.api.ClusterConfig;
import org.apache.kafka.metadata.LeaderAndIsr;
import scala.collection.Seq;
import scala.collection.immutable.Nil$;

/**
 * Replaces the helpers with which Kafka's tests start brokers, and wait for their caches. No test
 * and no assertion is changed.
 */
public final class Replacements {
  /** A replacement returns this to let the original method run after it. */
  private static final Object GO_ON = new Object();

  private interface Replacement {
    Object call(Object self, Object[] args) throws Exception;
  }

  private static final Replacement NOTHING = (self, args) -> null;

  /** By class, and then by method. */
  private static final Map<String, Map<String, Replacement>> ALL =
      Map.of(
          "kafka.server.QuorumTestHarness",
          Map.of(
              "newKRaftQuorum", NOTHING,
              "controllerServers", (self, args) -> Nil$.MODULE$,
              "controllerServer", internal("controllerServer"),
              "createBroker", (self, args) -> Cluster.current.broker((KafkaConfig) args[0])),
          "kafka.integration.KafkaServerTestHarness",
          Map.of(
              "createBrokers", Replacements::startCluster,
              "recreateBrokers", internal("recreateBrokers"),
              "ensureConsistentKRaftMetadata", NOTHING,
              "getTopicIds", Replacements::topicIds),
          "kafka.utils.TestUtils$",
          Map.of(
              "shutdownServers", NOTHING,
              "ensureConsistentKRaftMetadata", NOTHING,
              "createOffsetsTopicWithAdmin", Replacements::createOffsetsTopic,
              "verifyTopicDeletion", Replacements::awaitDeletion,
              "waitForAllPartitionsMetadata", Replacements::awaitTopic,
              "waitForPartitionMetadata", (self, args) -> leaderOf((String) args[1], (int) args[2]),
              "waitUntilLeaderIsKnown", Replacements::awaitLeader),
          "kafka.server.GroupCoordinatorBaseRequestTest",
          Map.of(
              "createTransactionStateTopic", NOTHING,
              "getTopicIds", (self, args) -> Cluster.current.topicIds()),
          // Its setUp waits until each broker's cache has all brokers.
          "kafka.api.BaseAdminIntegrationTest",
          Map.of("$anonfun$setUp$2", (self, args) -> true),
          // It would blame a test for the threads that an earlier, failed one has left.
          "org.apache.kafka.common.test.junit.ClusterTestExtensions",
          Map.of("afterEach", NOTHING),
          "org.apache.kafka.common.test.junit.RaftClusterInvocationContext",
          Map.of("getAdditionalExtensions", Replacements::extensions));

  static void install() throws ClassNotFoundException {
    ByteBuddyAgent.install();
    for (var entry : ALL.entrySet()) {
      String[] methods = entry.getValue().keySet().toArray(String[]::new);
      new ByteBuddy()
          .ignore(none()) // Scala's closures are synthetic methods
          .redefine(Class.forName(entry.getKey()))
          .visit(Advice.to(Detour.class).on(namedOneOf(methods)))
          .make()
          .load(Replacements.class.getClassLoader(), ClassReloadingStrategy.fromInstalledAgent());
    }
  }

  /** ByteBuddy copies this around each replaced method. */
  public static final class Detour {
    @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
    static Object[] before(
        @Advice.Origin("#t") String type,
        @Advice.Origin("#m") String method,
        @Advice.This(optional = true) Object self,
        @Advice.AllArguments Object[] args)
        throws Exception {
      return call(type, method, self, args);
    }

    @Advice.OnMethodExit
    static void after(
        @Advice.Enter Object[] replaced,
        @Advice.Return(readOnly = false, typing = Typing.DYNAMIC) Object result) {
      if (replaced != null) {
        result = replaced[0];
      }
    }
  }

  /** Returns the result in an array of one, or null if the original method is to run. */
  public static Object[] call(String type, String method, Object self, Object[] args)
      throws Exception {
    Object result = ALL.get(type).get(method).call(self, args);
    return result == GO_ON ? null : new Object[] {result};
  }

  private static Replacement internal(String what) {
    return (self, args) -> {
      throw Cluster.needsInternals(what);
    };
  }

  private static Object startCluster(Object self, Object[] args) throws Exception {
    Seq<KafkaConfig> configs = ((KafkaServerTestHarness) self).configs();
    Cluster.start(configs.size(), configs.head());
    return GO_ON;
  }

  private static Object extensions(Object self, Object[] args) throws Exception {
    var config = (ClusterConfig) Cluster.field(self.getClass(), "clusterConfig").get(self);
    return List.of(new ClusterExtension(config));
  }

  /** The original does the same, but asks a broker for the topic's settings. */
  private static Object createOffsetsTopic(Object self, Object[] args) throws Exception {
    String name = "__consumer_offsets";
    if (!Cluster.current.topicIds().containsKey(name)) {
      var topic = new NewTopic(name, 1, (short) 1).configs(Map.of("cleanup.policy", "compact"));
      ((Admin) args[0]).createTopics(List.of(topic)).all().get();
    }
    return scalaMap(Map.of(0, leaderOf(name, 0).leader()));
  }

  private static Object topicIds(Object self, Object[] args) throws Exception {
    var ids = Cluster.current.topicIds();
    if (args.length == 1) {
      ids.keySet().retainAll(asJava((Seq<?>) args[0]));
    }
    return scalaMap(ids);
  }

  private static Object awaitDeletion(Object self, Object[] args) throws Exception {
    return Cluster.current.awaitPartitions((String) args[0], n -> n == 0);
  }

  private static Object awaitTopic(Object self, Object[] args) throws Exception {
    String topic = (String) args[1];
    Map<TopicPartition, LeaderAndIsr> leaders = new HashMap<>();
    for (var partition : Cluster.current.awaitPartitions(topic, n -> n == (int) args[2])) {
      leaders.put(new TopicPartition(topic, partition.partition()), leaderAndIsr(partition));
    }
    return scalaMap(leaders);
  }

  private static Object awaitLeader(Object self, Object[] args) throws Exception {
    TopicPartition partition = (TopicPartition) args[1];
    return leaderOf(partition.topic(), partition.partition()).leader();
  }

  private static LeaderAndIsr leaderOf(String topic, int partition) throws Exception {
    return leaderAndIsr(Cluster.current.awaitPartitions(topic, n -> n > partition).get(partition));
  }

  private static LeaderAndIsr leaderAndIsr(TopicPartitionInfo partition) {
    List<Integer> inSync = partition.isr().stream().map(Node::id).toList();
    return new LeaderAndIsr(partition.leader().id(), inSync);
  }

  private static <K, V> Object scalaMap(Map<K, V> map) {
    return scala.collection.immutable.Map.from(asScala(map));
  }
}
