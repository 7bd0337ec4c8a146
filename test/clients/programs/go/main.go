// This program drives Sarama and kafka-go. It is a module of its own, so that
// Tarn does not depend on them. See ../../clients_test.go for what it does.
package main

import (
	"bufio"
	"fmt"
	"iter"
	"log"
	"os"
	"strings"
)

func main() {
	actions := map[string]func(brokers []string, topic string){
		"sarama produce": produceWithSarama, "sarama consume": consumeWithSarama,
		"sarama-through-a-pause produce": produceThroughAPause, "sarama-through-a-pause consume": consumeWithSarama,
		"kafka-go produce": produceWithKafkaGo, "kafka-go consume": consumeWithKafkaGo,
	}
	actions[os.Args[1]+" "+os.Args[2]](strings.Split(os.Args[3], ","), os.Args[4])
}

// input yields each line's key, and the line.
func input() iter.Seq2[string, string] {
	return func(yield func(key, line string) bool) {
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			if key, _, _ := strings.Cut(lines.Text(), "-"); !yield(key, lines.Text()) {
				return
			}
		}
	}
}

func show(partition int, offset int64, value []byte) {
	fmt.Printf("%d %d %s\n", partition, offset, value)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
