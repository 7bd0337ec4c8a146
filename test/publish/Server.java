import java.net.InetSocketAddress;
import java.util.HashMap;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;

/** Serves Iceberg's JDBC catalog through Iceberg's own REST servlet. Takes a port, and then the catalog's NAME=VALUE settings. */
public class Server {
  public static void main(String[] args) throws Exception {
    var settings = new HashMap<String, String>();
    for (int i = 1; i < args.length; i++) {
      var setting = args[i].split("=", 2);
      settings.put(setting[0], setting[1]);
    }
    var catalog = new JdbcCatalog();
    catalog.initialize("company", settings);

    var routes = new ServletContextHandler();
    routes.addServlet(new RESTCatalogServlet(new RESTCatalogAdapter(catalog)), "/*");
    var server = new org.eclipse.jetty.server.Server(new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0])));
    server.setHandler(routes);
    server.start();
    server.join();
  }
}
