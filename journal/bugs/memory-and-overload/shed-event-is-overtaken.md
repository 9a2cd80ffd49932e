# A shed event was overtaken by its key's later events

Found by an independent tester (a model). Six idempotent Kafka producers sent backlogs with no fault, and 233 of 6,000 cards had
a wrong `last`.

The client sheds an event that an overloaded partition would not take in time. It still sent the call's next event of the
same card, if that had a device in another partition. The producer's resend of the batch then appended the first event after the second.

Now a record that must be resent blocks the later records of its key in the same call, whatever made it fail. A blocked event goes to
none of its partitions, so it blocks its other keys in turn. Failing the rest of the call would be simpler, but would refuse unrelated keys.

**Cost.** Under overload, more of a call's events are `UNKNOWN`.

Test: `WriteOrderTest.eventThatIsShedIsNotOvertakenByLaterEventsOfItsKeys`.
