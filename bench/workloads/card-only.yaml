# One keyed aggregation, for comparison with Kafka, Flink and Redis. On 3 nodes it is 9,000 events,
# 1,800 reads and 500 probes a second, over 1.2 million cards and 60 partitions, with 4 million
# events of history. See docs/development/bench.md for the format.
load:
  events_per_second_per_node: 3000
  decisions_per_second_per_node: 600
  probes_per_second_per_node: 167
  partitions_per_node: 20
  history_events_per_node: 1333334
  late_share: 0
  resent_share: 0

entities:
  card: {keys_per_node: 400000, zipf_exponent: 0.9}

traffic:
  payments:
    share: 1
    values:
      amount_minor: {min: 1, max: 50000}
      country: {min: 0, max: 199}
      padding: {constant: "000000000000000000000000000000000000000000000000"}   # makes an event about 100 bytes

pipeline:
  streams:
    payments:
      retention: 35d
      fields: {card_id: string, amount_minor: long, country: long, padding: string}
      keys: {card: card_id}

  views:
    card_totals:
      entity: card
      features:
        payment_count_5m:  {stream: payments, function: count, window: 5m}
        payment_count_1h:  {stream: payments, function: count, window: 1h}
        payment_count_24h: {stream: payments, function: count, window: 24h}
        payment_count_30d: {stream: payments, function: count, window: 30d}
        spend_5m:          {stream: payments, function: sum, value: amount_minor, window: 5m}
        spend_1h:          {stream: payments, function: sum, value: amount_minor, window: 1h}
        spend_24h:         {stream: payments, function: sum, value: amount_minor, window: 24h}
        spend_30d:         {stream: payments, function: sum, value: amount_minor, window: 30d}
        last_country:      {stream: payments, function: last, value: country}
        last_event_time:   {stream: payments, function: max, value: event_time, window: 30d}
