# Payments that look up their merchant's category, and chargebacks that name only a payment.
load:
  events_per_second_per_node: 1510
  decisions_per_second_per_node: 600
  probes_per_second_per_node: 50
  partitions_per_node: 20
  history_events_per_node: 500000
  late_share: 0.01
  resent_share: 0.005

entities:
  card:     {keys_per_node: 400000, zipf_exponent: 0.9}
  device:   {keys_per_node: 200000, zipf_exponent: 0, affinity: 0.9}
  merchant: {keys_per_node: 10000, zipf_exponent: 0.8}

traffic:
  payments:
    share: 0.993
    values:
      amount_minor: {min: 100, max: 200000, log_uniform: true}
      approved: {weights: {true: 94, false: 6}}
  chargebacks:
    share: 0.007
    values:
      change_minor: {min: -5000, max: -100}

table_rows:
  merchants:
    entity: merchant
    updates_per_second: 20
    values:
      category: {weights: {grocery: 40, fuel: 20, travel: 15, gambling: 5, other: 20}}

hot_key: {entity: merchant, share: 0.08, max_per_second: 12000}

pipeline:
  tables:
    merchants:
      key: merchant_id
      fields: {merchant_id: string, category: string, revision: long}

  streams:
    payments:
      retention: 35d
      event_id_field: payment_id
      fields: {payment_id: string, card_id: string, device_id: string, merchant_id: string,
               amount_minor: long, approved: boolean, category: string}
      keys: {card: card_id, device: device_id, merchant: merchant_id, payment: payment_id}
      lookups:
        category: {table: merchants, key: merchant_id, field: category}
    chargebacks:
      retention: 35d
      fields: {payment_id: string, card_id: string, merchant_id: string, paid_at: long, amount_minor: long, change_minor: long}
      keys: {card: card_id, merchant: merchant_id}
      reference:
        stream: payments
        key: payment_id
        fields: {card_id: card_id, merchant_id: merchant_id, paid_at: event_time, amount_minor: amount_minor}
      window_time_field: paid_at

  views:
    card_activity:
      entity: card
      features:
        payment_count_1h:     {stream: payments, function: count, window: 1h}
        payment_count_30d:    {stream: payments, function: count, window: 30d}
        spend_30d:            {stream: payments, function: sum, value: amount_minor, where: approved, window: 30d}
        fuel_count_5m:        {stream: payments, function: count, where: "category = 'fuel'", window: 5m}
        gambling_spend_30d:   {stream: payments, function: sum, value: amount_minor, where: "category = 'gambling'", window: 30d}
        category_count_24h:   {stream: payments, function: count_distinct, value: category, window: 24h}
        chargeback_count_30d: {stream: chargebacks, function: count, window: 30d}
        change_7d:            {stream: chargebacks, function: sum, value: change_minor, window: 7d}
      derived:
        chargeback_rate_30d: chargeback_count_30d * 1.0 / nullif(payment_count_30d, 0)
    device_activity:
      entity: device
      features:
        payment_count_30d: {stream: payments, function: count, window: 30d}
        travel_count_1h:   {stream: payments, function: count, where: "category = 'travel'", window: 1h}
    merchant_activity:
      entity: merchant
      features:
        payment_count_30d:    {stream: payments, function: count, window: 30d}
        amount_avg_30d:       {stream: payments, function: avg, value: amount_minor, window: 30d}
        chargeback_count_1h:  {stream: chargebacks, function: count, window: 1h}
        chargeback_count_30d: {stream: chargebacks, function: count, window: 30d}
        disputed_amount_7d:   {stream: chargebacks, function: sum, value: amount_minor, window: 7d}
