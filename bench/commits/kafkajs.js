// Times events from a producer to a KafkaJS consumer with its defaults. Arguments: brokers, topic and group, rate, seconds.
const { Kafka, Partitioners, logLevel } = require('kafkajs')

const [brokers, name, rate, seconds] = process.argv.slice(2)
// Until a group has committed in each partition, its commits wait for the bucket whatever its setting.
const warmUpMs = 15_000

function describe(waits) {
  waits.sort((a, b) => a - b)
  return `${waits.length} events, p50 ${waits[waits.length >> 1]} ms, p99 ${waits[Math.floor(waits.length * 0.99)]} ms`
}

async function main() {
  const kafka = new Kafka({ brokers: brokers.split(','), logLevel: logLevel.NOTHING })
  const producer = kafka.producer({ createPartitioner: Partitioners.DefaultPartitioner })
  const consumer = kafka.consumer({ groupId: name })
  await producer.connect()
  await consumer.subscribe({ topic: name, fromBeginning: true })
  const early = [], later = []
  let began
  await consumer.run({
    eachMessage: async ({ message }) => {
      const sent = Number(message.value)
      const waits = sent - began < warmUpMs ? early : later
      waits.push(Date.now() - sent)
    },
  })

  began = Date.now()
  const sending = setInterval(() => producer.send({ topic: name, messages: [{ value: String(Date.now()) }] }), 1000 / rate)
  await new Promise(resolve => setTimeout(resolve, warmUpMs + seconds * 1000))
  clearInterval(sending)
  console.log(`its first ${warmUpMs / 1000} s: ${describe(early)}; afterwards: ${describe(later)}`)
  process.exit(0)
}

main()
