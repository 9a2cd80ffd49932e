# Producers that are declared sources, and that send each event 300 ms after it happened. The checker
# also verifies every sampled answer's bound against event_time. See docs/declared-sources.md.
load:
  events_per_second_per_node: 1000
  decisions_per_second_per_node: 300
  probes_per_second_per_node: 50
  partitions_per_node: 8
  history_events_per_node: 100000
  late_share: 0
  resent_share: 0.001

sources:
  delay_millis: 300
  overstatement_millis: 0   # any more makes the sources lie, and the run fail

entities:
  card: {keys_per_node: 20000, zipf_exponent: 0.9}
  merchant: {keys_per_node: 500, zipf_exponent: 0.95}

traffic:
  payments:
    share: 0.9
    values:
      amount_minor: {min: 1, max: 50000}
  account_changes:
    share: 0.1
    values:
      status: {weights: {active: 9, frozen: 1}}

pipeline:
  streams:
    payments:
      retention: 35d
      fields: {card_id: string, merchant_id: string, amount_minor: long}
      keys: {card: card_id, merchant: merchant_id}
    account_changes:
      retention: 35d
      fields: {card_id: string, status: string}
      keys: {card: card_id}

  views:
    card_activity:
      entity: card
      features:
        payment_count_30d: {stream: payments, function: count, window: 30d}
        spend_1h:          {stream: payments, function: sum, value: amount_minor, window: 1h}
        account_status:    {stream: account_changes, function: last, value: status}
    merchant_activity:
      entity: merchant
      features:
        payment_count_30d: {stream: payments, function: count, window: 30d}
        revenue_5m:        {stream: payments, function: sum, value: amount_minor, window: 5m}
