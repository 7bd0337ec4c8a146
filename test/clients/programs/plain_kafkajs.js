// KafkaJS as its documents show it: a send is for many partitions, and what it
// resolves with is believed. See ../clients_test.go for what a program does.
// An event that a result leaves out is printed with offset -1.
const readline = require('node:readline')
const { Kafka, logLevel } = require('kafkajs')

const [brokers, topic, partitions, idempotent] = process.argv.slice(2)
const kafka = new Kafka({ brokers: brokers.split(','), logLevel: logLevel.NOTHING })

// Each send has one event for each partition, so the next looks just like a retry.
async function produce() {
  const producer = kafka.producer({ idempotent: idempotent === 'true' })
  await producer.connect()
  let messages = []
  for await (const value of readline.createInterface({ input: process.stdin })) {
    messages.push({ partition: messages.length, value })
    if (messages.length < Number(partitions)) continue
    const results = await producer.send({ topic, messages })
    const offsets = new Map(results.map(r => [r.partition, r.baseOffset]))
    for (const m of messages) console.log(`${m.partition} ${offsets.get(m.partition) ?? -1} ${m.value}`)
    messages = []
  }
  await producer.disconnect()
}

produce()
