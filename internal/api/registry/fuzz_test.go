package registry

import (
	"bufio"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Each line of a script is "METHOD path body". They go to two brokers in turn,
// so that each must also read what the other has stored.
func FuzzNoRequestsBreakTheRegistry(f *testing.F) {
	f.Add(`POST /subjects/s/versions {"schema":"\"int\""}
GET /schemas/ids/1/versions
POST /compatibility/subjects/s/versions/latest?verbose=true {"schema":"\"long\""}
GET /subjects?offset=1&limit=5&deleted=true
DELETE /subjects/s/versions/1
DELETE /subjects/s?permanent=true`)
	f.Add(`PUT /mode/s {"mode":"IMPORT"}
POST /subjects/s/versions {"id":7,"version":3,"schemaType":"PROTOBUF","schema":"syntax=\"proto3\"; message A { int32 a = 1; }"}
POST /subjects/t/versions {"schemaType":"PROTOBUF","schema":"import \"a\"; message B { optional A a = 1; }","references":[{"name":"a","subject":"s","version":3}]}
GET /subjects/s/versions/3/referencedby
GET /schemas?subjectPrefix=s&latestOnly=true&offset=0&limit=1`)
	f.Add(`PUT /config {"compatibility":"FULL_TRANSITIVE"}
POST /subjects/s/versions {"schemaType":"JSON","schema":"{\"type\":\"object\",\"properties\":{\"a\":{\"type\":\"string\"}}}"}
POST /subjects/s {"schemaType":"JSON","schema":"{}"}
GET /config/s?defaultToGlobal=true`)

	f.Fuzz(func(t *testing.T, script string) {
		handlers := newHandlers(t, catalog.NewMemory())
		for i, line := range strings.Split(script+"\nGET /schemas\nGET /schemas", "\n") {
			words := append(strings.SplitN(line, " ", 3), "", "")
			request, err := http.ReadRequest(bufio.NewReader(strings.NewReader(
				words[0] + " " + words[1] + " HTTP/1.1\r\nHost: tarn\r\nContent-Length: " + strconv.Itoa(len(words[2])) + "\r\n\r\n" + words[2])))
			if err != nil {
				continue
			}
			response := httptest.NewRecorder()
			if handlers[i%len(handlers)].ServeHTTP(response, request); response.Code >= 500 {
				t.Fatalf("%q: %d %s", line, response.Code, response.Body)
			}
		}
	})
}
