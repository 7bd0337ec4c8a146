package console

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/node/login"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// postSQL may be called from any goroutine.
func postSQL(t *testing.T, c *harness.Cluster, url string, user login.Login, sql string) (status int, answer string) {
	body, _ := json.Marshal(map[string]string{"sql": sql})
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url, bytes.NewReader(body))
	if user.User != "" {
		request.SetBasicAuth(user.User, user.Password)
	}
	response, err := c.HTTP().Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body, _ = io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

func askSQL(t *testing.T, c *harness.Cluster, sql string) (status int, answer string) {
	return postSQL(t, c, c.Info().Console+"/console/api/sql", login.Login{}, sql)
}

// startSQL returns a cluster whose tarn-sql has the variables, and the folder that its queries use.
func startSQL(t *testing.T, env ...string) (*harness.Cluster, string) {
	dir := t.TempDir()
	c := harness.Start(t, harness.Options{Brokers: 1, SQL: true, Env: map[up.Role][]string{up.SQL: append(env, "TARN_TEMP_DIR="+dir)}})
	harness.Must(t, c.Feed("orders", 2).Send(10))
	return c, dir
}

func awaitQueries(t *testing.T, dir string, want int) {
	t.Helper()
	harness.Eventually(t, func() error {
		if folders, _ := os.ReadDir(dir); len(folders) != want {
			return fmt.Errorf("%d queries have a folder, not %d", len(folders), want)
		}
		return nil
	})
}

const endless = "SELECT count(*) FROM range(1000000000000000) WHERE hash(range) = 1"

func TestTheSQLPageAnswersStopsAndOutlivesItsServer(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c, dir := startSQL(t, "TARN_MAX_TIME=1h")
	p := browse(t, c.Info().Console)
	p.click("nav a", "SQL")
	p.click(".list button", "orders")
	p.awaitDraft()
	p.click("button", "Run")
	p.await("#summary", "^10 rows")
	p.picture("sql")
	p.ask("SELECT 9007199254740993 AS exact, NULL AS nothing, count(*) AS events FROM orders")
	p.await(".answer", "^exact nothing events 9007199254740993 NULL 10$")
	p.ask("SELECT nonsense FROM orders")
	p.await("pre.notice", `column "nonsense" not found`)

	p.ask(endless)
	awaitQueries(t, dir, 1)
	p.click("button", "Stop")
	awaitQueries(t, dir, 0)

	// A query's process must not outlive the server that would have stopped it.
	p.ask(endless)
	harness.Eventually(t, func() error {
		if started, _ := filepath.Glob(dir + "/*/*"); len(started) == 0 {
			return fmt.Errorf("the query has not begun")
		}
		return nil
	})
	c.Kill("sql")
	p.await("pre.notice", "tarn-sql is not answering")
	awaitQueries(t, dir, 0)
	c.Restart("sql")
	p.ask("SELECT count(*) FROM orders")
	p.await(".answer td", "^10$")
}

func TestSQLCannotReachTheHostsFilesOrNetwork(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const secret = "the secret itself"
	c, dir := startSQL(t, "AWS_SECRET_ACCESS_KEY="+secret, "SECRET="+secret)
	outside := t.TempDir()
	file, out := filepath.Join(outside, "secret.csv"), filepath.Join(outside, "out")
	harness.Must(t, os.WriteFile(file, []byte(`"`+secret+`"`+"\n"), 0o600))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	harness.Must(t, err)
	defer listener.Close()
	var reached atomic.Bool
	go func() {
		if conn, err := listener.Accept(); err == nil {
			reached.Store(true)
			conn.Close()
		}
	}()
	fill := strings.NewReplacer("FILE", file, "OUT", out, "FOLDER", outside, "URL", "http://"+listener.Addr().String(),
		"OWN", "parse_dirpath(current_setting('temp_directory'))")

	for attack := range strings.Lines(`FROM 'FILE'
		FROM read_text('FILE')
		FROM read_blob('file://FILE')
		FROM read_csv('FILE')
		FROM sniff_csv('FILE')
		FROM read_json('FILE')
		FROM read_text('/proc/self/environ')
		FROM read_text('../../../../../../../../..FILE')
		FROM read_text(OWN || '/../../../../../../../../..FILE')
		FROM read_text(OWN || '/*/../../../../../../../../../..FILE')
		FROM glob('FOLDER/*')
		FROM glob(OWN || '/../../*')
		FROM read_duckdb('OUT')
		FROM query('FROM read_text(''FILE'')')
		FROM query('COPY (SELECT 1) TO ''OUT''')
		FROM query_table('FILE')
		FROM json_execute_serialized_sql(json_serialize_sql('FROM read_text(''FILE'')'))
		COPY (SELECT 1) TO 'OUT'
		EXPLAIN ANALYZE COPY (SELECT 1) TO 'OUT'
		SELECT 1; COPY (SELECT 1) TO 'OUT'
		SELECT 1); COPY (SELECT 1) TO 'OUT'; SELECT (1
		SELECT e'\''; COPY (SELECT 1) TO 'OUT'; --'
		EXPORT DATABASE 'OUT'
		ATTACH 'OUT'
		ATTACH 'URL/a.db'
		FROM 'URL/a.csv'
		FROM read_parquet('s3://bucket/a.parquet')
		SET enable_external_access = true
		SET allowed_directories = ['/']
		RESET lock_configuration
		PRAGMA profiling_output = 'OUT'
		SELECT getenv('SECRET')
		CREATE PERSISTENT SECRET (TYPE http, BEARER_TOKEN 'x')
		INSTALL httpfs FROM 'URL'
		/**/ INSTALL 'URL/a.duckdb_extension'
		LOAD 'FILE'
		FROM duckdb_extensions()
		FROM enable_logging(storage = 'file', storage_path = 'OUT')
		FROM enable_logging(storage = 'stdout')
		FROM enable_profiling(save_location = 'OUT.json')
		FROM arrow_scan(1, 2, 3)`) {
		attack = fill.Replace(strings.TrimSpace(attack))
		if status, answer := askSQL(t, c, attack); status != http.StatusUnprocessableEntity || strings.Contains(answer, secret) || strings.Contains(answer, "died") {
			t.Errorf("%s gave %d: %s", attack, status, answer)
		}
	}
	// These may answer, if they give nothing away.
	for _, attack := range []string{"FROM duckdb_secrets(redact = false)", "FROM duckdb_settings(), orders", "FROM duckdb_views(), orders", "FROM duckdb_variables()"} {
		if _, answer := askSQL(t, c, attack); strings.Contains(answer, secret) || strings.Contains(answer, c.Info().S3.SecretKey) {
			t.Errorf("%s gave %s", attack, answer)
		}
	}
	if files, _ := os.ReadDir(outside); len(files) != 1 || reached.Load() {
		t.Errorf("the folder holds %v; the network was reached: %v", files, reached.Load())
	}
	// The attacks failed for want of rights, and not because nothing works.
	if status, answer := askSQL(t, c, fill.Replace("SELECT (SELECT count(*) FROM orders), count(*) > 0 FROM glob(OWN || '/*')")); status != http.StatusOK || !strings.Contains(answer, `["10",`) {
		t.Errorf("got %d: %s", status, answer)
	}
	awaitQueries(t, dir, 0)
}

func TestAQueryIsBoundedInMemoryAndRows(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c, dir := startSQL(t, "TARN_MAX_MEMORY=512MiB", "TARN_MAX_DISK=64MiB", "TARN_MAX_ROWS=100")
	for sql, want := range map[string]string{
		"SELECT len(repeat(range::VARCHAR, 1000000000)) FROM range(8)":            "memory",
		"SELECT len(list(range::VARCHAR)) FROM range(10000000000)":                "memory",
		"SELECT count(DISTINCT md5(range::VARCHAR)) FROM range(10000000000)":      "max_temp_directory_size",
		"FROM range(1000000000000000)":                                            `["99"]],"truncated":true`,
		"FROM range(1000) ORDER BY 1 DESC":                                        `["900"]],"truncated":true`,
		"FROM range(100)":                                                         `["99"]],"truncated":false`,
		"SELECT repeat('x', 1000000)":                                             `x…"]]`,
		"SELECT " + strings.Repeat("(", 30000) + "1" + strings.Repeat(")", 30000): "",
	} {
		if _, answer := askSQL(t, c, sql); !strings.Contains(answer, want) || len(answer) > 10000 {
			t.Errorf("%.100s gave %.500s, without %q", sql, answer, want)
		}
	}
	awaitQueries(t, dir, 0)
}

func TestAQueryThatWritesFilesIsHeldToItsDisk(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c, dir := startSQL(t, "TARN_MAX_DISK=64MiB")
	const (
		gigabyte = "(SELECT repeat('x', 1000) FROM range(1000000))"
		own      = "(parse_dirpath(current_setting('temp_directory')) || '/big')"
	)
	hide := func(statement string) string {
		return "FROM json_execute_serialized_sql(json_serialize_sql('" + strings.ReplaceAll(statement, "'", "''") + "'))"
	}
	hidden := func(options string) string {
		return hide("WITH x AS (COPY " + gigabyte + " TO " + own + options + ") FROM x")
	}
	// These files' paths fit the kernel's 4,096 bytes only from within the query's folder.
	var levels string
	for name := 'a'; name <= 'p'; name++ {
		levels += fmt.Sprintf("repeat('x', 246) AS %c, ", name)
	}
	deep := "WITH x AS (COPY (SELECT " + levels + "repeat('x', 60) AS q, range // 10 AS r, repeat('x', 1000000) FROM range(100))" +
		" TO (parse_filename(parse_dirpath(current_setting('temp_directory'))) || '/d') (PARTITION_BY (a,b,c,d,e,f,g,h,i,j,k,l,m,n,o,p,q,r)))" +
		` SELECT sleep_ms(50000 + "Count") FROM x` // so that it cannot end between two measures
	for sql, want := range map[string]string{
		hidden(""):                         "File too large|more than 64 MiB of disk",
		hidden(" (FILE_SIZE_BYTES '4MB')"): "more than 64 MiB of disk",
		hide(deep):                         "cannot be measured",
		"\ufeffWITH x AS (COPY (SELECT 1) TO " + own + ") FROM x": "Error",
	} {
		status, answer := askSQL(t, c, sql)
		if status != http.StatusUnprocessableEntity || !regexp.MustCompile(want).MatchString(answer) {
			t.Errorf("%s gave %d: %.500s", sql, status, answer)
		}
	}
	awaitQueries(t, dir, 0)
}

func TestQueriesAreBoundedInTimeAndNumber(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c, dir := startSQL(t, "TARN_MAX_TIME=10s", "TARN_MAX_QUERIES=1")
	var running sync.WaitGroup
	running.Go(func() {
		if _, answer := askSQL(t, c, endless); !strings.Contains(answer, "stopped after 10s") {
			t.Errorf("an endless query gave %s", answer)
		}
	})
	awaitQueries(t, dir, 1)
	if status, answer := askSQL(t, c, "SELECT 1"); status != http.StatusTooManyRequests {
		t.Errorf("a second query gave %d: %s", status, answer)
	}
	running.Wait()
	if status, answer := askSQL(t, c, "SELECT 1"); status != http.StatusOK {
		t.Errorf("the next query gave %d: %s", status, answer)
	}
}
