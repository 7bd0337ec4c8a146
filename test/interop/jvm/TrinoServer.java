/**
 * Starts a stock Trino server, whose own main class is not published as a jar. Trino's classes are newer
 * than the compiler that the tests may have, hence the reflection.
 */
public class TrinoServer {
    public static void main(String[] args) throws Exception {
        Class<?> server = Class.forName("io.trino.server.Server");
        server.getMethod("start", String.class).invoke(server.getConstructor().newInstance(), server.getPackage().getImplementationVersion());
    }
}
