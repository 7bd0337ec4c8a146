import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectMapper;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.util.CloseableIterator;
import org.apache.flink.util.ExceptionUtils;

/**
 * Runs Flink SQL on a local Flink, for engine.py. Each line of input is a JSON request, {"sql", "streaming", "limit"},
 * and each line of output has its "rows" or its "error". A query is cancelled once it has given "limit" rows.
 */
public class FlinkSql {
    public static void main(String[] args) throws Exception {
        PrintStream answers = System.out;
        System.setOut(System.err);
        ObjectMapper json = new ObjectMapper();
        TableEnvironment batch = environment("batch");
        TableEnvironment streaming = environment("streaming");

        BufferedReader requests = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line = requests.readLine(); line != null; line = requests.readLine()) {
            var request = json.readTree(line);
            TableEnvironment session = request.get("streaming").asBoolean() ? streaming : batch;
            Object answer;
            try {
                answer = Map.of("rows", run(session, request.get("sql").asText(), request.get("limit").asLong()));
            } catch (Exception e) {
                answer = Map.of("error", ExceptionUtils.stringifyException(e));
            }
            answers.println(json.writeValueAsString(answer));
        }
        System.exit(0);
    }

    static TableEnvironment environment(String mode) {
        return TableEnvironment.create(Configuration.fromMap(Map.of(
            "execution.runtime-mode", mode,
            "parallelism.default", "1",
            "table.exec.iceberg.infer-source-parallelism", "false",
            "table.local-time-zone", "UTC",
            "rest.bind-address", "127.0.0.1",
            // Four tries for a task, as docs/use/tables.md advises: the store resets a connection now and then.
            "restart-strategy.type", "fixed-delay",
            "restart-strategy.fixed-delay.attempts", "3",
            // Without checkpoints, a streaming query could not give its rows once each after such a restart.
            "execution.checkpointing.interval", "500ms")));
    }

    static List<Object> run(TableEnvironment session, String sql, long limit) throws Exception {
        List<Object> rows = new ArrayList<>();
        try (CloseableIterator<Row> result = session.executeSql(sql).collect()) {
            while (rows.size() < limit && result.hasNext()) {
                rows.add(plain(result.next()));
            }
        }
        return rows;
    }

    /** Rows become lists, bytes hex, and times microseconds. */
    static Object plain(Object value) {
        if (value instanceof Row row) {
            List<Object> fields = new ArrayList<>();
            for (int i = 0; i < row.getArity(); i++) {
                fields.add(plain(row.getField(i)));
            }
            return fields;
        }
        if (value instanceof Object[] items) {
            return Arrays.stream(items).map(FlinkSql::plain).toList();
        }
        if (value instanceof byte[] bytes) {
            return HexFormat.of().formatHex(bytes);
        }
        if (value instanceof Instant time) {
            return time.getEpochSecond() * 1_000_000 + time.getNano() / 1000;
        }
        return value;
    }
}
