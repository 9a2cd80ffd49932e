# A fenced broker that still answered made a topic stale, or caused a false loss

**Found by** an independent tester (a model). **Fixed.**

A new reader recorded a truncation, and loaded the records from before `start: latest`. Beside such a broker, another one's clean stop also kept all views stale.

**Cause.** The consumer took its metadata from the fenced broker, and believed its shorter log. The prober asked every broker that any view listed, and the fenced view never changed.

**Fix.** The prober's leaders supply the start offsets, and are passed to the consumer. The brokers of a view are ignored if a leader epoch shows that another view is newer.

**Cost.** A fenced broker's list still counts while no leader of the topic has changed since its view, since nothing else orders views.

**Test.** `TopicSimulationTest.asksNoFencedBrokerForTheRecordsThatItLacks` and `ignoresTheBrokersThatOnlyAFencedOneLists`.
