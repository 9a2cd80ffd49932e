# One merchant takes 96% of all payments and decisions: on 3 nodes, 48,000 a second of each.
# See docs/development/bench.md for the format.
load:
  events_per_second_per_node: 16667
  decisions_per_second_per_node: 16667
  probes_per_second_per_node: 50
  partitions_per_node: 20
  history_events_per_node: 200000
  late_share: 0.01
  resent_share: 0.005

entities:
  merchant: {keys_per_node: 10000, zipf_exponent: 0.8}

traffic:
  payments:
    share: 1
    values:
      card_id: {min: 1, max: 40000000}
      amount_minor: {min: 100, max: 200000, log_uniform: true}
      approved: {weights: {true: 94, false: 6}}

hot_key: {entity: merchant, share: 0.96, max_per_second: 1000000}

pipeline:
  streams:
    payments:
      retention: 35d
      fields: {merchant_id: string, card_id: long, amount_minor: long, approved: boolean}
      keys: {merchant: merchant_id}

  views:
    merchant_activity:
      entity: merchant
      features:
        payment_count_5m:        {stream: payments, function: count, window: 5m}
        payment_count_30d:       {stream: payments, function: count, window: 30d}
        small_declined_count_5m: {stream: payments, function: count, where: "not approved and amount_minor <= 200", window: 5m}
        volume_24h:              {stream: payments, function: sum, value: amount_minor, where: approved, window: 24h}
        amount_avg_30d:          {stream: payments, function: avg, value: amount_minor, window: 30d}
        card_count_1h:           {stream: payments, function: count_distinct, value: card_id, window: 1h}
