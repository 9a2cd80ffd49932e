# The traffic of kestrel.yaml over a tenth of the keys, with 200 features a decision
# (100 card, 60 device and 40 merchant features). See docs/development/bench.md for the format.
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
  card:     {keys_per_node: 40000, zipf_exponent: 0.9}
  device:   {keys_per_node: 20000, zipf_exponent: 0, affinity: 0.9}
  merchant: {keys_per_node: 1000, zipf_exponent: 0.8}

# A decision reads every view, with keys drawn as for the first stream.
traffic:
  payments:
    share: 0.5
    values:
      amount_minor: {min: 100, max: 200000, log_uniform: true}
      country: {weights: {US: 820, CA: 40, GB: 30, MX: 25, DE: 20, FR: 15, BR: 15, IN: 10, JP: 10, AU: 10, NG: 5}}
      channel: {weights: {pos: 55, online: 40, atm: 5}}
      approved: {weights: {true: 94, false: 6}}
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
               country: string, channel: string, approved: boolean}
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
    card_wide:
      entity: card
      features:
        payment_count_5m:         {stream: payments, function: count, window: 5m}
        payment_count_1h:         {stream: payments, function: count, window: 1h}
        payment_count_24h:        {stream: payments, function: count, window: 24h}
        payment_count_7d:         {stream: payments, function: count, window: 7d}
        payment_count_30d:        {stream: payments, function: count, window: 30d}
        declined_count_5m:        {stream: payments, function: count, where: "not approved", window: 5m}
        declined_count_1h:        {stream: payments, function: count, where: "not approved", window: 1h}
        declined_count_24h:       {stream: payments, function: count, where: "not approved", window: 24h}
        declined_count_7d:        {stream: payments, function: count, where: "not approved", window: 7d}
        declined_count_30d:       {stream: payments, function: count, where: "not approved", window: 30d}
        spend_5m:                 {stream: payments, function: sum, value: amount_minor, where: approved, window: 5m}
        spend_1h:                 {stream: payments, function: sum, value: amount_minor, where: approved, window: 1h}
        spend_24h:                {stream: payments, function: sum, value: amount_minor, where: approved, window: 24h}
        spend_7d:                 {stream: payments, function: sum, value: amount_minor, where: approved, window: 7d}
        spend_30d:                {stream: payments, function: sum, value: amount_minor, where: approved, window: 30d}
        amount_avg_5m:            {stream: payments, function: avg, value: amount_minor, window: 5m}
        amount_avg_1h:            {stream: payments, function: avg, value: amount_minor, window: 1h}
        amount_avg_24h:           {stream: payments, function: avg, value: amount_minor, window: 24h}
        amount_avg_7d:            {stream: payments, function: avg, value: amount_minor, window: 7d}
        amount_avg_30d:           {stream: payments, function: avg, value: amount_minor, window: 30d}
        amount_max_5m:            {stream: payments, function: max, value: amount_minor, window: 5m}
        amount_max_1h:            {stream: payments, function: max, value: amount_minor, window: 1h}
        amount_max_24h:           {stream: payments, function: max, value: amount_minor, window: 24h}
        amount_max_7d:            {stream: payments, function: max, value: amount_minor, window: 7d}
        amount_max_30d:           {stream: payments, function: max, value: amount_minor, window: 30d}
        foreign_count_5m:         {stream: payments, function: count, where: "country <> 'US'", window: 5m}
        foreign_count_1h:         {stream: payments, function: count, where: "country <> 'US'", window: 1h}
        foreign_count_24h:        {stream: payments, function: count, where: "country <> 'US'", window: 24h}
        foreign_count_7d:         {stream: payments, function: count, where: "country <> 'US'", window: 7d}
        foreign_count_30d:        {stream: payments, function: count, where: "country <> 'US'", window: 30d}
        small_count_5m:           {stream: payments, function: count, where: "amount_minor <= 200", window: 5m}
        small_count_1h:           {stream: payments, function: count, where: "amount_minor <= 200", window: 1h}
        small_count_24h:          {stream: payments, function: count, where: "amount_minor <= 200", window: 24h}
        small_count_7d:           {stream: payments, function: count, where: "amount_minor <= 200", window: 7d}
        small_count_30d:          {stream: payments, function: count, where: "amount_minor <= 200", window: 30d}
        amount_stddev_5m:         {stream: payments, function: stddev, value: amount_minor, window: 5m}
        amount_stddev_1h:         {stream: payments, function: stddev, value: amount_minor, window: 1h}
        amount_stddev_24h:        {stream: payments, function: stddev, value: amount_minor, window: 24h}
        amount_stddev_7d:         {stream: payments, function: stddev, value: amount_minor, window: 7d}
        amount_stddev_30d:        {stream: payments, function: stddev, value: amount_minor, window: 30d}
        amount_min_5m:            {stream: payments, function: min, value: amount_minor, window: 5m}
        amount_min_1h:            {stream: payments, function: min, value: amount_minor, window: 1h}
        amount_min_24h:           {stream: payments, function: min, value: amount_minor, window: 24h}
        amount_min_7d:            {stream: payments, function: min, value: amount_minor, window: 7d}
        amount_min_30d:           {stream: payments, function: min, value: amount_minor, window: 30d}
        online_count_5m:          {stream: payments, function: count, where: "channel = 'online'", window: 5m}
        online_count_1h:          {stream: payments, function: count, where: "channel = 'online'", window: 1h}
        online_count_24h:         {stream: payments, function: count, where: "channel = 'online'", window: 24h}
        online_count_7d:          {stream: payments, function: count, where: "channel = 'online'", window: 7d}
        online_count_30d:         {stream: payments, function: count, where: "channel = 'online'", window: 30d}
        atm_spend_5m:             {stream: payments, function: sum, value: amount_minor, where: "channel = 'atm' and approved", window: 5m}
        atm_spend_1h:             {stream: payments, function: sum, value: amount_minor, where: "channel = 'atm' and approved", window: 1h}
        atm_spend_24h:            {stream: payments, function: sum, value: amount_minor, where: "channel = 'atm' and approved", window: 24h}
        atm_spend_7d:             {stream: payments, function: sum, value: amount_minor, where: "channel = 'atm' and approved", window: 7d}
        atm_spend_30d:            {stream: payments, function: sum, value: amount_minor, where: "channel = 'atm' and approved", window: 30d}
        foreign_spend_5m:         {stream: payments, function: sum, value: amount_minor, where: "country <> 'US' and approved", window: 5m}
        foreign_spend_1h:         {stream: payments, function: sum, value: amount_minor, where: "country <> 'US' and approved", window: 1h}
        foreign_spend_24h:        {stream: payments, function: sum, value: amount_minor, where: "country <> 'US' and approved", window: 24h}
        foreign_spend_7d:         {stream: payments, function: sum, value: amount_minor, where: "country <> 'US' and approved", window: 7d}
        foreign_spend_30d:        {stream: payments, function: sum, value: amount_minor, where: "country <> 'US' and approved", window: 30d}
        merchant_count_5m:        {stream: payments, function: count_distinct, value: merchant_id, window: 5m}
        merchant_count_1h:        {stream: payments, function: count_distinct, value: merchant_id, window: 1h}
        merchant_count_24h:       {stream: payments, function: count_distinct, value: merchant_id, window: 24h}
        merchant_count_7d:        {stream: payments, function: count_distinct, value: merchant_id, window: 7d}
        merchant_count_30d:       {stream: payments, function: count_distinct, value: merchant_id, window: 30d}
        country_count_5m:         {stream: payments, function: count_distinct, value: country, window: 5m}
        country_count_1h:         {stream: payments, function: count_distinct, value: country, window: 1h}
        country_count_24h:        {stream: payments, function: count_distinct, value: country, window: 24h}
        country_count_7d:         {stream: payments, function: count_distinct, value: country, window: 7d}
        country_count_30d:        {stream: payments, function: count_distinct, value: country, window: 30d}
        device_event_count_5m:    {stream: device_events, function: count, window: 5m}
        device_event_count_1h:    {stream: device_events, function: count, window: 1h}
        device_event_count_24h:   {stream: device_events, function: count, window: 24h}
        device_event_count_7d:    {stream: device_events, function: count, window: 7d}
        device_event_count_30d:   {stream: device_events, function: count, window: 30d}
        failed_login_count_5m:    {stream: device_events, function: count, where: "kind = 'login_failed'", window: 5m}
        failed_login_count_1h:    {stream: device_events, function: count, where: "kind = 'login_failed'", window: 1h}
        failed_login_count_24h:   {stream: device_events, function: count, where: "kind = 'login_failed'", window: 24h}
        failed_login_count_7d:    {stream: device_events, function: count, where: "kind = 'login_failed'", window: 7d}
        failed_login_count_30d:   {stream: device_events, function: count, where: "kind = 'login_failed'", window: 30d}
        risk_score_avg_5m:        {stream: device_events, function: avg, value: risk_score, window: 5m}
        risk_score_avg_1h:        {stream: device_events, function: avg, value: risk_score, window: 1h}
        risk_score_avg_24h:       {stream: device_events, function: avg, value: risk_score, window: 24h}
        risk_score_avg_7d:        {stream: device_events, function: avg, value: risk_score, window: 7d}
        risk_score_avg_30d:       {stream: device_events, function: avg, value: risk_score, window: 30d}
        device_count_5m:          {stream: device_events, function: count_distinct, value: device_id, window: 5m}
        device_count_1h:          {stream: device_events, function: count_distinct, value: device_id, window: 1h}
        device_count_24h:         {stream: device_events, function: count_distinct, value: device_id, window: 24h}
        device_count_7d:          {stream: device_events, function: count_distinct, value: device_id, window: 7d}
        device_count_30d:         {stream: device_events, function: count_distinct, value: device_id, window: 30d}
        account_change_count_5m:  {stream: account_changes, function: count, window: 5m}
        account_change_count_1h:  {stream: account_changes, function: count, window: 1h}
        account_change_count_24h: {stream: account_changes, function: count, window: 24h}
        account_change_count_7d:  {stream: account_changes, function: count, window: 7d}
        account_change_count_30d: {stream: account_changes, function: count, window: 30d}
        last_country:             {stream: payments, function: last, value: country}
        last_amounts_24h:         {stream: payments, function: last_n, value: amount_minor, window: 24h, n: 5}
        first_country_30d:        {stream: payments, function: first, value: country, window: 30d}
        account_status:           {stream: account_changes, function: last, value: status}
        credit_limit_minor:       {stream: account_changes, function: last, value: credit_limit_minor}
    device_wide:
      entity: device
      features:
        payment_count_5m:       {stream: payments, function: count, window: 5m}
        payment_count_1h:       {stream: payments, function: count, window: 1h}
        payment_count_24h:      {stream: payments, function: count, window: 24h}
        payment_count_7d:       {stream: payments, function: count, window: 7d}
        payment_count_30d:      {stream: payments, function: count, window: 30d}
        declined_count_5m:      {stream: payments, function: count, where: "not approved", window: 5m}
        declined_count_1h:      {stream: payments, function: count, where: "not approved", window: 1h}
        declined_count_24h:     {stream: payments, function: count, where: "not approved", window: 24h}
        declined_count_7d:      {stream: payments, function: count, where: "not approved", window: 7d}
        declined_count_30d:     {stream: payments, function: count, where: "not approved", window: 30d}
        spend_5m:               {stream: payments, function: sum, value: amount_minor, where: approved, window: 5m}
        spend_1h:               {stream: payments, function: sum, value: amount_minor, where: approved, window: 1h}
        spend_24h:              {stream: payments, function: sum, value: amount_minor, where: approved, window: 24h}
        spend_7d:               {stream: payments, function: sum, value: amount_minor, where: approved, window: 7d}
        spend_30d:              {stream: payments, function: sum, value: amount_minor, where: approved, window: 30d}
        amount_avg_5m:          {stream: payments, function: avg, value: amount_minor, window: 5m}
        amount_avg_1h:          {stream: payments, function: avg, value: amount_minor, window: 1h}
        amount_avg_24h:         {stream: payments, function: avg, value: amount_minor, window: 24h}
        amount_avg_7d:          {stream: payments, function: avg, value: amount_minor, window: 7d}
        amount_avg_30d:         {stream: payments, function: avg, value: amount_minor, window: 30d}
        amount_max_5m:          {stream: payments, function: max, value: amount_minor, window: 5m}
        amount_max_1h:          {stream: payments, function: max, value: amount_minor, window: 1h}
        amount_max_24h:         {stream: payments, function: max, value: amount_minor, window: 24h}
        amount_max_7d:          {stream: payments, function: max, value: amount_minor, window: 7d}
        amount_max_30d:         {stream: payments, function: max, value: amount_minor, window: 30d}
        card_count_5m:          {stream: payments, function: count_distinct, value: card_id, window: 5m}
        card_count_1h:          {stream: payments, function: count_distinct, value: card_id, window: 1h}
        card_count_24h:         {stream: payments, function: count_distinct, value: card_id, window: 24h}
        card_count_7d:          {stream: payments, function: count_distinct, value: card_id, window: 7d}
        card_count_30d:         {stream: payments, function: count_distinct, value: card_id, window: 30d}
        device_event_count_5m:  {stream: device_events, function: count, window: 5m}
        device_event_count_1h:  {stream: device_events, function: count, window: 1h}
        device_event_count_24h: {stream: device_events, function: count, window: 24h}
        device_event_count_7d:  {stream: device_events, function: count, window: 7d}
        device_event_count_30d: {stream: device_events, function: count, window: 30d}
        failed_login_count_5m:  {stream: device_events, function: count, where: "kind = 'login_failed'", window: 5m}
        failed_login_count_1h:  {stream: device_events, function: count, where: "kind = 'login_failed'", window: 1h}
        failed_login_count_24h: {stream: device_events, function: count, where: "kind = 'login_failed'", window: 24h}
        failed_login_count_7d:  {stream: device_events, function: count, where: "kind = 'login_failed'", window: 7d}
        failed_login_count_30d: {stream: device_events, function: count, where: "kind = 'login_failed'", window: 30d}
        risk_score_avg_5m:      {stream: device_events, function: avg, value: risk_score, window: 5m}
        risk_score_avg_1h:      {stream: device_events, function: avg, value: risk_score, window: 1h}
        risk_score_avg_24h:     {stream: device_events, function: avg, value: risk_score, window: 24h}
        risk_score_avg_7d:      {stream: device_events, function: avg, value: risk_score, window: 7d}
        risk_score_avg_30d:     {stream: device_events, function: avg, value: risk_score, window: 30d}
        risk_score_max_5m:      {stream: device_events, function: max, value: risk_score, window: 5m}
        risk_score_max_1h:      {stream: device_events, function: max, value: risk_score, window: 1h}
        risk_score_max_24h:     {stream: device_events, function: max, value: risk_score, window: 24h}
        risk_score_max_7d:      {stream: device_events, function: max, value: risk_score, window: 7d}
        risk_score_max_30d:     {stream: device_events, function: max, value: risk_score, window: 30d}
        card_added_count_5m:    {stream: device_events, function: count, where: "kind = 'card_added'", window: 5m}
        card_added_count_1h:    {stream: device_events, function: count, where: "kind = 'card_added'", window: 1h}
        card_added_count_24h:   {stream: device_events, function: count, where: "kind = 'card_added'", window: 24h}
        card_added_count_7d:    {stream: device_events, function: count, where: "kind = 'card_added'", window: 7d}
        card_added_count_30d:   {stream: device_events, function: count, where: "kind = 'card_added'", window: 30d}
        ip_address_count_24h:   {stream: device_events, function: count_distinct, value: ip_address, window: 24h}
        last_ip_address:        {stream: device_events, function: last, value: ip_address}
        last_kind:              {stream: device_events, function: last, value: kind}
        last_card:              {stream: payments, function: last, value: card_id}
        last_country:           {stream: payments, function: last, value: country}
    merchant_wide:
      entity: merchant
      features:
        payment_count_5m:   {stream: payments, function: count, window: 5m}
        payment_count_1h:   {stream: payments, function: count, window: 1h}
        payment_count_24h:  {stream: payments, function: count, window: 24h}
        payment_count_7d:   {stream: payments, function: count, window: 7d}
        payment_count_30d:  {stream: payments, function: count, window: 30d}
        declined_count_5m:  {stream: payments, function: count, where: "not approved", window: 5m}
        declined_count_1h:  {stream: payments, function: count, where: "not approved", window: 1h}
        declined_count_24h: {stream: payments, function: count, where: "not approved", window: 24h}
        declined_count_7d:  {stream: payments, function: count, where: "not approved", window: 7d}
        declined_count_30d: {stream: payments, function: count, where: "not approved", window: 30d}
        spend_5m:           {stream: payments, function: sum, value: amount_minor, where: approved, window: 5m}
        spend_1h:           {stream: payments, function: sum, value: amount_minor, where: approved, window: 1h}
        spend_24h:          {stream: payments, function: sum, value: amount_minor, where: approved, window: 24h}
        spend_7d:           {stream: payments, function: sum, value: amount_minor, where: approved, window: 7d}
        spend_30d:          {stream: payments, function: sum, value: amount_minor, where: approved, window: 30d}
        amount_avg_5m:      {stream: payments, function: avg, value: amount_minor, window: 5m}
        amount_avg_1h:      {stream: payments, function: avg, value: amount_minor, window: 1h}
        amount_avg_24h:     {stream: payments, function: avg, value: amount_minor, window: 24h}
        amount_avg_7d:      {stream: payments, function: avg, value: amount_minor, window: 7d}
        amount_avg_30d:     {stream: payments, function: avg, value: amount_minor, window: 30d}
        amount_max_5m:      {stream: payments, function: max, value: amount_minor, window: 5m}
        amount_max_1h:      {stream: payments, function: max, value: amount_minor, window: 1h}
        amount_max_24h:     {stream: payments, function: max, value: amount_minor, window: 24h}
        amount_max_7d:      {stream: payments, function: max, value: amount_minor, window: 7d}
        amount_max_30d:     {stream: payments, function: max, value: amount_minor, window: 30d}
        foreign_count_5m:   {stream: payments, function: count, where: "country <> 'US'", window: 5m}
        foreign_count_1h:   {stream: payments, function: count, where: "country <> 'US'", window: 1h}
        foreign_count_24h:  {stream: payments, function: count, where: "country <> 'US'", window: 24h}
        foreign_count_7d:   {stream: payments, function: count, where: "country <> 'US'", window: 7d}
        foreign_count_30d:  {stream: payments, function: count, where: "country <> 'US'", window: 30d}
        small_count_5m:     {stream: payments, function: count, where: "amount_minor <= 200", window: 5m}
        small_count_1h:     {stream: payments, function: count, where: "amount_minor <= 200", window: 1h}
        small_count_24h:    {stream: payments, function: count, where: "amount_minor <= 200", window: 24h}
        small_count_7d:     {stream: payments, function: count, where: "amount_minor <= 200", window: 7d}
        small_count_30d:    {stream: payments, function: count, where: "amount_minor <= 200", window: 30d}
        card_count_5m:      {stream: payments, function: count_distinct, value: card_id, window: 5m}
        card_count_1h:      {stream: payments, function: count_distinct, value: card_id, window: 1h}
        card_count_24h:     {stream: payments, function: count_distinct, value: card_id, window: 24h}
        card_count_7d:      {stream: payments, function: count_distinct, value: card_id, window: 7d}
        card_count_30d:     {stream: payments, function: count_distinct, value: card_id, window: 30d}
