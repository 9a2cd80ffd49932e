# The traffic of kestrel.yaml, with 40 features as a scorer would define them. It needs --decide.
load:
  events_per_second_per_node: 3000
  decisions_per_second_per_node: 600
  probes_per_second_per_node: 50
  partitions_per_node: 20
  history_events_per_node: 1000000
  late_share: 0.01      # event_time is 1 second to 24 hours old, log-uniform
  resent_share: 0.005

# The first entity is drawn first. An entity with an affinity is, that often, the first one's own.
entities:
  card:     {keys_per_node: 400000, zipf_exponent: 0.9}
  device:   {keys_per_node: 200000, zipf_exponent: 0, affinity: 0.9}
  merchant: {keys_per_node: 10000, zipf_exponent: 0.8}

# A decision reads every view, with keys drawn as for the first stream.
traffic:
  payments:
    share: 0.5
    values:
      amount_minor: {min: 100, max: 200000, log_uniform: true}
      country: {weights: {US: 820, CA: 40, GB: 30, MX: 25, DE: 20, FR: 15, BR: 15, IN: 10, JP: 10, AU: 10, NG: 5}}
      channel: {weights: {pos: 55, online: 40, atm: 5}}
      approved: {weights: {true: 94, false: 6}}
      latitude: {min: 25, max: 49}
      longitude: {min: -124, max: -67}
  device_events:
    share: 0.4
    values:
      kind: {weights: {session: 70, login: 24, login_failed: 5, card_added: 1}}
      ip_address: {min: 1, max: 1000000, log_uniform: true}
      risk_score: {min: 0, max: 1, null_share: 0.05}
  account_changes:
    share: 0.1
    values:
      status: {weights: {active: 90, review: 6, frozen: 3, closed: 1}}
      credit_limit_minor: {min: 50000, max: 5000000, null_share: 0.5}

hot_key: {entity: merchant, share: 0.08, max_per_second: 12000}

# Card testing: one device tries a few cards at one merchant, with small amounts.
bursts:
  share: 0.02
  duration_millis: 2000
  event_count: 60
  primary_key_count: 12
  values:
    amount_minor: {min: 1, max: 200}
    channel: {weights: {online: 1}}
    approved: {weights: {true: 15, false: 85}}

pipeline:
  streams:
    payments:
      retention: 35d
      fields: {card_id: string, device_id: string, merchant_id: string, amount_minor: long,
               country: string, channel: string, approved: boolean, latitude: double, longitude: double}
      keys: {card: card_id, device: device_id, merchant: merchant_id}
    device_events:
      retention: 35d
      fields: {device_id: string, card_id: string, kind: string, ip_address: long, risk_score: double}
      keys: {device: device_id, card: card_id}
    account_changes:
      retention: 35d
      fields: {card_id: string, status: string, credit_limit_minor: long}
      keys: {card: card_id}

  views:
    card_activity:
      entity: card
      request: {amount_minor: long, country: string, merchant_id: string, latitude: double, longitude: double}
      features:
        payment_count_1m:         {stream: payments, function: count, window: 1m}
        payment_count_1h:         {stream: payments, function: count, window: 1h}
        payment_count_30d:        {stream: payments, function: count, window: 30d}
        night_count_30d:          {stream: payments, function: count, where: "date_part('hour', event_time, 'America/Chicago') < 6", window: 30d}
        declined_count_1h:        {stream: payments, function: count, where: "not approved", window: 1h}
        spend_24h:                {stream: payments, function: sum, value: amount_minor, where: approved, window: 24h}
        decayed_spend:            {stream: payments, function: decayed_sum, value: amount_minor, half_life: 1h, window: 7d}
        amount_avg_30d:           {stream: payments, function: avg, value: amount_minor, window: 30d}
        amount_stddev_30d:        {stream: payments, function: stddev, value: amount_minor, window: 30d}
        amount_p50_30d:           {stream: payments, function: quantile, value: amount_minor, quantile: 0.5, window: 30d}
        amount_p95_30d:           {stream: payments, function: quantile, value: amount_minor, quantile: 0.95, window: 30d}
        merchant_count_24h:       {stream: payments, function: count_distinct, value: merchant_id, window: 24h}
        top_countries_30d:        {stream: payments, function: top_k, value: country, n: 3, window: 30d}
        last_merchants_7d:        {stream: payments, function: last_n, value: merchant_id, n: 5, window: 7d}
        last_latitude:            {stream: payments, function: last, value: latitude}
        last_longitude:           {stream: payments, function: last, value: longitude}
        last_payment_time:        {stream: payments, function: last, value: event_time}
        device_event_count_30d:   {stream: device_events, function: count, window: 30d}
        device_count_24h:         {stream: device_events, function: count_distinct, value: device_id, window: 24h}
        account_change_count_30d: {stream: account_changes, function: count, window: 30d}
        account_status:           {stream: account_changes, function: last, value: status}
      derived:
        amount_z_score: (request.amount_minor - amount_avg_30d) / nullif(amount_stddev_30d, 0)
        is_above_p95: request.amount_minor > amount_p95_30d
        is_usual_country: list_contains(top_countries_30d, request.country)
        is_recent_merchant: list_contains(last_merchants_7d, request.merchant_id)
        speed_km_h: haversine_km(last_latitude, last_longitude, request.latitude, request.longitude) * 3600000.0 / nullif(evaluated_at - last_payment_time, 0)
    card_merchant:
      entity: card
      group_by: [merchant_id]
      request: {amount_minor: long}
      features:
        payment_count_30d:  {stream: payments, function: count, window: 30d}
        amount_avg_30d:     {stream: payments, function: avg, value: amount_minor, window: 30d}
        first_payment_time: {stream: payments, function: min, value: event_time, window: 30d}
      derived:
        amount_ratio: request.amount_minor / nullif(amount_avg_30d, 0)
    card_day:
      entity: card
      group_by: ["date_part('doy', event_time, 'America/Chicago')", channel]
      features:
        payment_count: {stream: payments, function: count, window: 2d}
        spend:         {stream: payments, function: sum, value: amount_minor, where: approved, window: 2d}
    device_activity:
      entity: device
      features:
        payment_count_5m:      {stream: payments, function: count, window: 5m}
        payment_count_30d:     {stream: payments, function: count, window: 30d}
        decayed_declines:      {stream: payments, function: decayed_sum, value: "1", where: "not approved", half_life: 10m, window: 24h}
        card_count_24h:        {stream: payments, function: count_distinct, value: card_id, window: 24h}
        event_count_30d:       {stream: device_events, function: count, window: 30d}
        failed_login_count_1h: {stream: device_events, function: count, where: "kind = 'login_failed'", window: 1h}
        risk_score_max_24h:    {stream: device_events, function: max, value: risk_score, window: 24h}
    merchant_activity:
      entity: merchant
      features:
        payment_count_5m:        {stream: payments, function: count, window: 5m}
        payment_count_30d:       {stream: payments, function: count, window: 30d}
        small_declined_count_5m: {stream: payments, function: count, where: "not approved and amount_minor <= 200", window: 5m}
        volume_24h:              {stream: payments, function: sum, value: amount_minor, where: approved, window: 24h}
        amount_p99_30d:          {stream: payments, function: quantile, value: amount_minor, quantile: 0.99, window: 30d}
        top_countries_7d:        {stream: payments, function: top_k, value: country, n: 3, window: 7d}
        card_count_1h:           {stream: payments, function: count_distinct, value: card_id, window: 1h}
