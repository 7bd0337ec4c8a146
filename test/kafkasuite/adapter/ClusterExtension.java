import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.EnumSet;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import kafka.server.KafkaBroker;
import kafka.server.KafkaConfig;
import org.apache.kafka.clients.consumer.GroupProtocol;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.test.ClusterInstance;
import org.apache.kafka.common.test.api.ClusterConfig;
import org.apache.kafka.common.test.api.Type;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** Gives a test that is marked ClusterTest a ClusterInstance that stands for a Tarn cluster. */
final class ClusterExtension
    implements ExecutionCondition, BeforeEachCallback, ParameterResolver, InvocationHandler {
  private final ClusterConfig config;
  private final Map<Integer, KafkaBroker> brokers = new TreeMap<>();

  ClusterExtension(ClusterConfig config) {
    this.config = config;
  }

  /** Kafka repeats a test on several kinds of its own clusters, which would all be the same here. */
  @Override
  public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
    return context.getUniqueId().endsWith(":#1]")
        ? ConditionEvaluationResult.enabled("the first kind of cluster")
        : ConditionEvaluationResult.disabled("another kind of cluster");
  }

  @Override
  public void beforeEach(ExtensionContext context) throws Exception {
    Cluster.start(config.numBrokers(), configOf(0));
    for (int id = 0; id < config.numBrokers(); id++) {
      brokers.put(id, Cluster.current.broker(configOf(id)));
    }
  }

  /** Tests read these settings back. No broker is started from them. */
  private KafkaConfig configOf(int id) {
    Properties settings = new Properties();
    settings.putAll(config.serverProperties());
    settings.put("node.id", String.valueOf(id));
    settings.put("process.roles", "broker");
    settings.put("controller.listener.names", "CONTROLLER");
    settings.put("controller.quorum.voters", "1000@localhost:0");
    settings.put("group.consumer.assignment.interval.ms", "0"); // Tarn assigns at once
    return new KafkaConfig(settings, false);
  }

  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
    return parameter.getParameter().getType() == ClusterInstance.class;
  }

  @Override
  public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
    Class<?>[] interfaces = {ClusterInstance.class};
    return Proxy.newProxyInstance(getClass().getClassLoader(), interfaces, this);
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
    Cluster cluster = Cluster.current;
    return switch (method.getName()) {
      case "bootstrapServers" -> cluster.bootstrapServers();
      case "brokers" -> brokers;
      case "clientListener" -> new ListenerName("EXTERNAL");
      case "clusterId" -> cluster.id();
      case "config" -> config;
      case "controllers" -> Map.of();
      case "ensureConsistentMetadata", "waitForReadyBrokers" -> null;
      case "setClientSslConfig" -> args[0];
      case "supportedGroupProtocols" -> EnumSet.of(GroupProtocol.CLASSIC, GroupProtocol.CONSUMER);
      case "toString" -> "Tarn";
      case "type" -> Type.KRAFT;
      case "waitTopicCreation" -> cluster.awaitPartitions((String) args[0], n -> n == (int) args[1]);
      case "waitTopicDeletion" -> cluster.awaitPartitions((String) args[0], n -> n == 0);
      default -> {
        if (!method.isDefault()) {
          throw Cluster.needsInternals(method.getName());
        }
        yield InvocationHandler.invokeDefault(proxy, method, args);
      }
    };
  }
}
