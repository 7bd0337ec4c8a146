package rejoin

import (
	"errors"
	"log/slog"
	"net"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func TestTheNextRunHasTheSameMetricsAndTheClientsThatCameMeanwhile(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	port := NewPort(socket)
	defer port.Close()

	runs, fatal := 0, errors.New("fatal")
	err = EachRun(t.Context(), prometheus.NewRegistry(), slog.New(slog.DiscardHandler), func(run Run) error {
		runs++
		promauto.With(run.Registerer).NewCounter(prometheus.CounterOpts{Name: "parts"})
		listener := port.For(run)
		if runs == 1 {
			run.End()
			listener.Close()
			client, err := net.Dial("tcp", socket.Addr().String())
			if err != nil {
				t.Fatalf("between two runs: %v", err)
			}
			t.Cleanup(func() { client.Close() })
			return errors.New("void")
		}
		conn, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		conn.Close()
		listener.Close()
		return fatal
	})
	if runs != 2 || !errors.Is(err, fatal) {
		t.Errorf("it ended after %d runs, with %v", runs, err)
	}
	if _, err := socket.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("the socket of a node that has stopped gives %v", err)
	}
}
