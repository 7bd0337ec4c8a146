package chains

import "fmt"

// The rules of numbered stamps.
const (
	NumberAfterStamp Rule = "a node reads the catalog's number after it has stamped"
	CompareStamp     Rule = "a number that is taken will do only if it holds a stamp that is no older"
	KeyAfterObject   Rule = "the catalog gets a number only once the bucket has it"
	HighestCopy      Rule = "a check reads every copy of a number"
	FollowNumbers    Rule = "it goes on until a number is absent"
)

const (
	stampingNodes = 2
	maxStamps     = 4
	stampCopies   = 2
)

// Stamps is the bounds of one search: two nodes that stamp and number, and a check of each state that the catalog has had.
type Stamps struct {
	Stamps  int8
	Without Rule
}

type stampingNode struct {
	stamp   int8 // zero unless it has one to number
	hasRead bool
	read    int8 // the catalog's number, as it read it
	next    int8 // the number to try
	stored  int8 // the number to give the catalog
}

type stampsState struct {
	stamp, number int8
	// had marks each pair of those that the catalog has had, but for the first, and so may be rolled back to.
	had       [maxStamps + 2][maxStamps + 1]bool
	objects   [maxStamps + 2][stampCopies]int8
	confirmed int8 // the highest stamp whose numbering has returned
	nodes     [stampingNodes]stampingNode
}

func (m Stamps) keeps(rule Rule) bool { return m.Without != rule }

// Search visits every state.
func (m Stamps) Search() Result {
	return search(func(s *stampsState, next step[stampsState]) {
		for i := range s.nodes {
			m.nodeSteps(s, i, next)
		}
	}, m.check)
}

func (m Stamps) nodeSteps(s *stampsState, i int, next step[stampsState]) {
	node := s.nodes[i]
	if node.stamp == 0 && node.stored == 0 && s.stamp < m.Stamps {
		next("a stamp is made by node", i, func(s *stampsState) {
			s.stamp++
			s.had[s.number][s.stamp] = true
			s.nodes[i].stamp = s.stamp
		})
	}
	if !node.hasRead && (node.stamp != 0 || !m.keeps(NumberAfterStamp)) {
		next("the catalog's number is read by node", i, func(s *stampsState) {
			s.nodes[i].hasRead = true
			s.nodes[i].read = s.number
			s.nodes[i].next = s.number + 1
		})
	}
	if node.stamp != 0 && node.hasRead && int(node.next) < len(s.objects) {
		for c := range stampCopies {
			next("a PUT lands from node", i, func(s *stampsState) { m.create(s, &s.nodes[i], c) })
		}
	}
	if number := max(node.stored, m.early(node)); number != 0 && s.number == node.read && int(number) < len(s.had) {
		next("the catalog's number is replaced by node", i, func(s *stampsState) {
			s.number = number
			s.had[s.number][s.stamp] = true
		})
	}
	next("whatever it was doing is given up by node", i, func(s *stampsState) { s.nodes[i] = stampingNode{} })
}

// early returns the number that a node gives the catalog ahead of its PUT, if it is let.
func (m Stamps) early(node stampingNode) int8 {
	if m.keeps(KeyAfterObject) || node.stamp == 0 {
		return 0
	}
	return node.next
}

func (m Stamps) create(s *stampsState, node *stampingNode, c int) {
	copies := &s.objects[node.next]
	if copies[c] == 0 {
		copies[c] = node.stamp
	}
	if max(copies[0], copies[1]) < node.stamp && m.keeps(CompareStamp) {
		node.next++
		return
	}
	s.confirmed = max(s.confirmed, node.stamp)
	node.stamp = 0
	node.stored = node.next
}

// check holds each earlier catalog against the bucket. One from before a confirmed stamp must be refused.
func (m Stamps) check(s *stampsState) error {
	for number := range s.had {
		for stamp := range s.confirmed {
			wasHad := s.had[number][stamp] || number == 0 && stamp == 0
			if wasHad && m.highestAfter(s, number) <= stamp {
				return fmt.Errorf("the catalog with number %d and stamp %d passes, though stamp %d is confirmed", number, stamp, s.confirmed)
			}
		}
	}
	return nil
}

func (m Stamps) highestAfter(s *stampsState, number int) (highest int8) {
	for _, copies := range s.objects[number+1:] {
		found := max(copies[0], copies[1])
		if copies[0] != 0 && !m.keeps(HighestCopy) {
			found = copies[0]
		}
		highest = max(highest, found)
		if found == 0 || !m.keeps(FollowNumbers) {
			break
		}
	}
	return highest
}
