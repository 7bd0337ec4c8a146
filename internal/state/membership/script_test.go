package membership

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A stage drives a roster as a coordinator does, and keeps what one would store.
type stage struct {
	*Roster
	now time.Time
	log [][]byte
}

func newStage() *stage { return &stage{Roster: New(), now: time.Unix(1e9, 0)} }

func (s *stage) store() {
	s.Tick(s.now)
	if change := s.Changes(); change != nil {
		data, _ := json.Marshal(change)
		s.log = append(s.log, data)
	}
}

// wait wakes only when the roster asks to, so a timeout that it fails to
// announce is noticed late.
func (s *stage) wait(d time.Duration) {
	end := s.now.Add(d)
	for due := s.Tick(s.now); !due.IsZero() && !due.After(end); due = s.Tick(s.now) {
		s.now = due
	}
	s.now = end
}

// failover replaces the roster with one made from what was stored.
func (s *stage) failover() {
	s.Roster = New()
	for _, data := range s.log {
		var change Change
		if err := json.Unmarshal(data, &change); err != nil {
			panic(err)
		}
		s.Apply(&change)
	}
	s.Resume(s.now)
}

// TestScenarios runs the scripts in testdata. Each command is followed by all
// the answers that it must cause, sorted, on lines that begin with ">".
// A member's name is its id. Sessions last 10 s and rebalances 30 s.
func TestScenarios(t *testing.T) {
	files, _ := filepath.Glob("testdata/*.txt")
	if len(files) == 0 {
		t.Fatal("no scripts")
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			text, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			p := player{stage: newStage()}
			lines := strings.Split(string(text), "\n")
			for i, line := range lines {
				if line == "" || line[0] == '#' || line[0] == '>' {
					continue
				}
				var want []string
				for _, next := range lines[i+1:] {
					answer, ok := strings.CutPrefix(next, "> ")
					if !ok {
						break
					}
					want = append(want, answer)
				}
				if got := p.play(strings.Fields(line)); !slices.Equal(got, want) {
					t.Fatalf("%s:%d: %s\n got %q\nwant %q", file, i+1, line, got, want)
				}
			}
		})
	}
}

type player struct {
	*stage
	askers []string // by ticket, less one
}

func (p *player) play(words []string) (answers []string) {
	args := map[string]string{}
	for _, word := range words[1:] {
		key, value, _ := strings.Cut(word, "=")
		args[key] = cmp.Or(value, "yes")
	}
	var name string
	if len(words) > 1 {
		name = words[1]
	}
	generation, _ := strconv.Atoi(args["gen"])
	who := Caller{MemberID: strings.Trim(name, "-"), InstanceID: args["instance"], Generation: int32(generation)}
	p.askers = append(p.askers, name)
	ticket := Ticket(len(p.askers))

	switch words[0] {
	case "join":
		p.Join(p.now, ticket, scriptedJoin(name, args))
	case "sync":
		assignments := map[string][]byte{}
		for share := range strings.SplitSeq(args["give"], ",") {
			member, what, _ := strings.Cut(share, ":")
			assignments[member] = []byte(what)
		}
		p.Sync(p.now, ticket, Sync{Caller: who, Assignments: assignments})
	case "heartbeat":
		answers = []string{outcome(p.Heartbeat(p.now, who))}
	case "commit":
		answers = []string{outcome(p.MayCommit(p.now, who))}
	case "leave":
		answers = []string{outcome(p.Leave(p.now, who.MemberID, who.InstanceID))}
	case "wait":
		d, _ := time.ParseDuration(name)
		p.wait(d)
	case "failover":
		p.failover()
	case "show":
		answers = []string{fmt.Sprintf("%s gen=%d %s", p.Phase, p.Generation, ids(p.Members()))}
	default:
		panic("unknown command " + words[0])
	}
	for _, r := range p.Replies() {
		answers = append(answers, p.askers[r.Ticket-1]+" "+describe(r))
	}
	p.store()
	slices.Sort(answers)
	return answers
}

func scriptedJoin(name string, args map[string]string) Join {
	session, _ := time.ParseDuration(cmp.Or(args["session"], "10s"))
	j := Join{
		Member:       Member{ID: name, InstanceID: args["instance"], SessionTimeout: session, RebalanceTimeout: 30 * time.Second},
		ProtocolType: cmp.Or(args["type"], consumerType), FreshID: name,
		TwoSteps: args["twosteps"] != "", CanSkipAssignment: args["canskip"] != "",
	}
	if args["new"] != "" {
		j.ID = ""
	}
	metadata := kmsg.ConsumerMemberMetadata{Topics: strings.Split(cmp.Or(args["topics"], "t"), ","), UserData: []byte(args["owns"])}
	for protocol := range strings.SplitSeq(cmp.Or(args["speaks"], "range"), ",") {
		j.Protocols = append(j.Protocols, Protocol{protocol, metadata.AppendTo(nil)})
	}
	return j
}

func outcome(err error) string {
	if err == nil {
		return "ok"
	}
	return err.(*kerr.Error).Message
}

func describe(r Reply) string {
	switch {
	case r.Err != nil:
		return outcome(r.Err)
	case r.Assignment != nil:
		return "gets " + string(r.Assignment)
	}
	text := fmt.Sprintf("gen=%d %s leader=%s", r.Generation, r.Protocol, r.Leader)
	if r.Members != nil {
		text += " " + ids(r.Members)
	}
	if r.SkipAssignment {
		text += " skip"
	}
	return text
}

func ids(members []Member) string {
	var names []string
	for _, m := range members {
		names = append(names, m.ID)
	}
	return fmt.Sprint(names)
}
