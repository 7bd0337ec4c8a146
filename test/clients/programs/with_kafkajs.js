// KafkaJS. See ../clients_test.go for what a program does.
const readline = require('node:readline')
const { Kafka, Partitioners, logLevel } = require('kafkajs')

const [action, brokers, topic] = process.argv.slice(2)
const kafka = new Kafka({ brokers: brokers.split(','), logLevel: logLevel.NOTHING })

async function produce() {
  const producer = kafka.producer({ idempotent: true, createPartitioner: Partitioners.DefaultPartitioner })
  await producer.connect()
  const waiting = []
  let open = true
  readline.createInterface({ input: process.stdin }).on('line', line => waiting.push(line)).on('close', () => (open = false))
  // KafkaJS does not batch by itself, and gives no offset for a single event.
  while (open || waiting.length > 0) {
    const lines = waiting.splice(0)
    if (lines.length === 0) {
      await new Promise(resolve => setTimeout(resolve, 10))
      continue
    }
    await producer.send({ topic, messages: lines.map(line => ({ key: line.split('-')[0], value: line })) })
    lines.forEach(line => console.log(-1, -1, line))
  }
  await producer.disconnect()
}

async function consume() {
  const consumer = kafka.consumer({ groupId: topic })
  await consumer.connect()
  await consumer.subscribe({ topic, fromBeginning: true })
  await consumer.run({ eachMessage: async ({ partition, message }) => console.log(`${partition} ${message.offset} ${message.value}`) })
}

;({ produce, consume })[action]()
