tables:
  merchants:
    key: merchant_id
    fields: {merchant_id: string, category: string}
streams:
  payments:
    retention: 35d
    fields: {card_id: string, merchant_id: string, amount: long, rate: double, note: string, approved: boolean, category: string}
    keys: {card: card_id}
    lookups:
      category: {table: merchants, key: merchant_id, field: category}
views:
  cards:
    version: 1
    entity: card
    request: {limit: long}
    features:
      count: {stream: payments, function: count, window: 1d}
      total: {stream: payments, function: sum, value: amount, window: 1d}
      max_amount: {stream: payments, function: max, value: amount, window: 1d}
      rate_sum: {stream: payments, function: sum, value: rate, window: 1d}
      notes: {stream: payments, function: last_n, n: 3, value: note, window: 1d}
      approved: {stream: payments, function: last, value: approved}
    derived:
      limit_per_payment: request.limit % count
  card_merchants:
    version: 1
    entity: card
    group_by: [merchant_id, approved]
    features:
      count: {stream: payments, function: count, window: 1d}
