package iceberg_test

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/api/gate/gatetest"
	"github.com/tarnhq/tarn/internal/api/iceberg"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func TestOnlyReadsOfAReadersTableAreSigned(t *testing.T) {
	w, users := tabletest.New(t, time.Hour), gatetest.New(t)
	mine, other := snapshot.Folder(w.Create("orders", 1).ID), snapshot.Folder(w.Create("other", 1).ID)
	reader, writer := users.Add("reader", access.Read, "orders"), users.Add("writer", access.Write, "orders")
	for root, endpoints := range map[string][]string{
		"https://store.test:9000/b/":            {"https://store.test:9000"},
		"https://b.s3.us-east-1.amazonaws.com/": nil,
		"https://s3.us-east-1.amazonaws.com/b/": nil,
	} {
		routes := gate.New(gate.Config{Access: users.Registry})
		iceberg.Mount(routes, iceberg.Config{Topics: w.Topics, Tables: tables{w.Topics}, Lender: lender{}, Logger: w.Logger,
			S3: objstore.S3Config{Endpoints: endpoints, Bucket: "b", AccessKey: "brokers", SecretKey: "brokers"}})
		file := root + mine + "data/a.parquet"
		for _, c := range []struct{ who, table, method, uri, want string }{
			{reader, "orders", "GET", file, "200"},
			{reader, "orders", "HEAD", file, "200"},
			{reader, "orders", "PUT", file, "403"},
			{reader, "orders", "DELETE", file, "403"},
			{reader, "orders", "GET", file + "?acl", "403"},
			{reader, "orders", "GET", root + mine, "403"},
			{reader, "orders", "GET", root + "?prefix=" + mine, "403"},
			{reader, "orders", "GET", root + other + "a", "403"},
			{reader, "orders", "GET", root + mine + "../../" + other + "a", "403"},
			{reader, "orders", "GET", root + mine + "%2e%2e/%2e%2e/log/a", "403"},
			{reader, "orders", "GET", "https://elsewhere.test/b/" + mine + "a", "403"},
			{reader, "orders", "GET", "%", "400"},
			{reader, "other", "GET", root + other + "a", "404"},
			{writer, "orders", "GET", file, "403"},
			{"", "orders", "GET", file, "401"},
		} {
			body := fmt.Sprintf(`{"method": %q, "uri": %q, "region": "us-east-1", "headers": {"range": ["bytes=0-9"]}}`, c.method, c.uri)
			got := ask(routes, c.who, "POST", "/v1/namespaces/live/tables/"+c.table+"/sign", body)
			isSigned := strings.Contains(got, "Credential=lent/") && strings.Contains(got, "SignedHeaders=host;range;")
			if !strings.HasPrefix(got, c.want) || isSigned != (c.want == "200") || strings.Contains(got, "brokers") {
				t.Errorf("%s %s as %s: got %s, want %s", c.method, c.uri, c.table, got, c.want)
			}
		}
	}
}

func TestAnEngineThatCanAskForSignaturesGetsNoKeys(t *testing.T) {
	w, users := tabletest.New(t, time.Hour), gatetest.New(t)
	w.Create("orders", 1)
	_, large := serveLargeTable(t)
	routes := gate.New(gate.Config{Access: users.Registry})
	iceberg.Mount(routes, iceberg.Config{Topics: w.Topics, Tables: large, Lender: lender{}, Logger: w.Logger})
	reader := users.Add("reader", access.Read, "orders")
	for _, c := range []struct {
		version, accepts string
		signs            bool
	}{
		{"Apache Iceberg 1.12.0", "", true},
		{"Apache Iceberg 1.11.0", "vended-credentials,remote-signing", true},
		{"Apache Iceberg 1.12.0", "vended-credentials", false},
		{"Apache Iceberg 1.9.1", "", false},
		{"", "", false},
	} {
		request, response := httptest.NewRequest("GET", "/v1/namespaces/live/tables/orders", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", reader)
		request.Header.Set("X-Client-Version", c.version)
		request.Header.Set("X-Iceberg-Access-Delegation", c.accepts)
		routes.ServeHTTP(response, request)
		got := response.Body.String()
		if strings.Contains(got, `"v1/namespaces/live/tables/orders/sign"`) != c.signs || strings.Contains(got, "s3.secret-access-key") == c.signs {
			t.Errorf("%+v gets %.300s", c, got)
		}
	}
}
