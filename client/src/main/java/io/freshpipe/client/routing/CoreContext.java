package io.freshpipe.client.routing;

/** The parts of a {@link RoutingCore} that its read and write paths share. */
record CoreContext(
    Scheduler scheduler,
    ConnectionPool pool,
    RoutingCache routing,
    Counters counters,
    DeliveredAnswers deliveredAnswers,
    DeliveryOrder deliveryOrder,
    RemoteClocks remoteClocks,
    AttemptBudget attemptBudget,
    DecisionAdmission admission,
    OffsetChecker offsetChecker) {}
