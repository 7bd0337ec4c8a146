import static org.junit.platform.engine.discovery.DiscoverySelectors.selectMethod;
import static org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder.request;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.lang.reflect.Method;
import java.util.List;
import kafka.server.QuorumTestHarness;
import org.junit.platform.commons.annotation.Testable;
import org.junit.platform.commons.support.AnnotationSupport;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * Runs Kafka's compiled tests with JUnit, for the Go test in the folder above.
 *
 * <p>It reads lines of "list CLASS" and "run CLASS METHOD". It answers each with lines of "method
 * NAME", "passed CASE" or "failed CASE REASON", and then "done". While a test runs it may also ask
 * for a cluster: see {@link Cluster}. Tabs part the fields.
 */
public final class Adapter {
  // Kafka's tools print to System.out, and their tests replace it.
  private static final PrintStream OUT = System.out;
  private static final BufferedReader IN = new BufferedReader(new InputStreamReader(System.in));

  public static void main(String[] args) throws Exception {
    System.setOut(System.err);
    Replacements.install();
    for (String line = hear(); line != null; line = hear()) {
      String[] fields = line.split("\t");
      Class<?> type = Class.forName(fields[1]);
      for (Method method : testsOf(type)) {
        if (fields[0].equals("list")) {
          say("method", method.getName());
        } else if (method.getName().equals(fields[2])) {
          run(type, method);
        }
      }
      say("done");
    }
    System.exit(0);
  }

  static void say(String... fields) {
    OUT.println(String.join("\t", fields));
  }

  static String hear() throws IOException {
    return IN.readLine();
  }

  private static List<Method> testsOf(Class<?> type) {
    return AnnotationSupport.findAnnotatedMethods(type, Testable.class, HierarchyTraversalMode.TOP_DOWN)
        .stream()
        .filter(method -> usesBrokers(type, method))
        .toList();
  }

  /** A unit test of Kafka's own code would pass whatever Tarn does. */
  private static boolean usesBrokers(Class<?> type, Method method) {
    for (var annotation : method.getAnnotations()) {
      if (annotation.annotationType().getSimpleName().startsWith("ClusterTe")) {
        return true; // ClusterTest, ClusterTests or ClusterTemplate
      }
    }
    return QuorumTestHarness.class.isAssignableFrom(type);
  }

  private static void run(Class<?> type, Method method) {
    var request =
        request()
            .selectors(selectMethod(type, method))
            .configurationParameter("junit.jupiter.execution.timeout.default", "2m")
            .configurationParameter("junit.jupiter.extensions.autodetection.enabled", "true")
            .build();
    LauncherFactory.create().execute(request, new Reporter());
  }

  private static final class Reporter implements TestExecutionListener {
    @Override
    public void executionFinished(TestIdentifier test, TestExecutionResult result) {
      // JUnit numbers the cases of a test that has parameters: #1, #2 and so on.
      String id = test.getUniqueIdObject().getLastSegment().getValue();
      String number = id.startsWith("#") ? id : "#1";
      Throwable failure = result.getThrowable().orElse(null);
      if (failure != null) {
        say("failed", number, describe(failure));
      } else if (test.isTest()) {
        say("passed", number);
      }
    }
  }

  private static String describe(Throwable failure) {
    StringBuilder text = new StringBuilder();
    for (StackTraceElement frame : failure.getStackTrace()) {
      if (frame.getClassName().endsWith("Test")) {
        text.append(frame.getMethodName()).append(':').append(frame.getLineNumber()).append(' ');
      }
    }
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      text.append(cause).append(' ');
    }
    return text.toString().replaceAll("\\s+", " ");
  }
}
