streams:
  payments:
    retention: 7d
    fields: {card_id: string, merchant_id: string, amount_minor: long, country: string}
    keys: {card: card_id, merchant: merchant_id}

views:
  card_risk:
    version: 1
    entity: card
    request: {amount_minor: long, country: string}
    features:
      payment_count_5m: {stream: payments, function: count, window: 5m}
      mean_amount_24h:  {stream: payments, function: avg, value: amount_minor, window: 24h}
      last_country:     {stream: payments, function: last, value: country, window: 24h}
    derived:
      amount_ratio:   request.amount_minor / nullif(mean_amount_24h, 0)
      is_new_country: request.country <> last_country
