// A KafkaJS producer to copy. `node kafkajs.js BROKERS TOPIC` sends each line of its input.
const { Kafka, Partitioners } = require('kafkajs')
const readline = require('node:readline')

// KafkaJS gathers no batches, and with idempotence has one send in flight. So a partition takes one send in each
// round trip to the store. This fits the default max.message.bytes of a topic. For more throughput, raise both.
const batchBytes = 1_000_000
const overheadBytes = 16 // of each event

async function produce(brokers, topic) {
  const kafka = new Kafka({ brokers: brokers.split(',') })
  const producer = kafka.producer({ idempotent: true, createPartitioner: Partitioners.DefaultPartitioner })
  await producer.connect()

  let waiting = []
  let waitingBytes = 0
  let inFlight = null
  // Each send takes all that was gathered while the one before was on its way. A failure ends the process.
  function sendWaiting() {
    const messages = waiting
    waiting = []
    waitingBytes = 0
    inFlight = messages.length > 0 ? producer.send({ topic, messages }).then(sendWaiting) : null
  }

  for await (const value of readline.createInterface({ input: process.stdin })) {
    // Give each event a key or a partition, or a retry may send it to another partition as well.
    const key = value.slice(0, 8)
    const bytes = Buffer.byteLength(key) + Buffer.byteLength(value) + overheadBytes
    if (waitingBytes + bytes > batchBytes) await inFlight
    waiting.push({ key, value })
    waitingBytes += bytes
    if (!inFlight) sendWaiting()
  }
  while (inFlight) await inFlight
  await producer.disconnect()
}

produce(...process.argv.slice(2))
