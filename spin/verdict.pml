/*
 * The verdict protocol: src/library/tracker/pod_health_table.cpp, and
 * src/library/liveness/{heartbeater,fleet_view}.cpp.
 *
 * Property: no transfer starts with a ticket whose incarnation was declared dead one lease
 * duration ago or earlier. An incarnation is declared dead once a majority of the trackers has ever
 * voted against it, whether or not those trackers still remember.
 *
 * Three trackers, one pod and one consumer. A tracker may vote at any time, which covers every
 * failure detector, and may restart with empty state. Any step may be delayed without bound, which
 * covers pauses and partitions. A closed connection needs no step of its own, because it leaves the
 * consumer's grants as they are. The ranks of the pod share one incarnation here; in the code, a
 * tracker votes against the highest one and grants a lease only when every rank is above it.
 *
 * With several groups of trackers, a pod belongs to one, and this is the model of that group.
 *
 * Each macro removes one safeguard:
 *   NO_LEASE_EXPIRY     a tracker's answer counts for ever
 *   LEASE_FROM_RECEIPT  the lease starts when the answer is read, not when the request was sent
 *   NO_MAJORITY         one grant is enough
 *   NO_CATCH_UP         a restarted tracker grants a lease on the incarnation that it finds
 *   NO_TICKET_CHECK     the lease covers the pod, whatever the ticket's incarnation
 */

#define TRACKER_COUNT 3
#define MAJORITY 2
#define MAX_INCARNATION 3
/* The property is checked for one incarnation, with others below and above it. */
#define TICKET 2

#ifdef NO_MAJORITY
#define REQUIRED_GRANT_COUNT 1
#else
#define REQUIRED_GRANT_COUNT MAJORITY
#endif

typedef Tracker {
  /* The highest that the pod has reported. 0 until it registers. */
  byte incarnation;
  byte min_leased_incarnation;
  bool is_healthy;
  /* History, for the property only. It survives a restart. */
  bool has_voted_against_ticket;
}

/*
 * The consumer's connection to one tracker. A request is answered at once, since any delay would
 * only shorten its lease. A report that is pushed between two answers either removes a grant or
 * is equivalent to a later answer. A tracker may delay a report that adds a grant, which is like an
 * answer that it never gave, but none that removes one (WatcherTable::can_defer_report).
 */
typedef Link {
  /* An answer that grants a lease on the ticket is on its way, or waits in a socket buffer. */
  bool has_pending_grant;
  bool is_request_fresh;
  bool has_grant;
}

Tracker trackers[TRACKER_COUNT];
Link links[TRACKER_COUNT];
byte pod_incarnation = 1;
bool is_ticket_excluded;

#define VOTE_COUNT \
  (trackers[0].has_voted_against_ticket + trackers[1].has_voted_against_ticket + \
   trackers[2].has_voted_against_ticket)

#ifdef NO_TICKET_CHECK
#define COVERS_TICKET(index) true
#else
#define COVERS_TICKET(index) (TICKET >= trackers[index].min_leased_incarnation)
#endif

#if defined(LEASE_FROM_RECEIPT) || defined(NO_LEASE_EXPIRY)
#define IS_ANSWER_FRESH(index) true
#else
#define IS_ANSWER_FRESH(index) links[index].is_request_fresh
#endif

proctype run_tracker(byte index) {
  do
  :: d_step { /* bind_session, for a pod that this tracker sees for the first time */
       trackers[index].incarnation == 0 ->
       trackers[index].incarnation = pod_incarnation;
#ifndef NO_CATCH_UP
       trackers[index].min_leased_incarnation = pod_incarnation + 1
#endif
     }
  :: d_step { /* record_heartbeat; a delayed one carries a value in between */
       trackers[index].incarnation != 0 && trackers[index].incarnation < pod_incarnation ->
       trackers[index].incarnation++
     }
  :: d_step { /* admit_if_ready */
       trackers[index].incarnation != 0 &&
       trackers[index].incarnation >= trackers[index].min_leased_incarnation ->
       trackers[index].is_healthy = true
     }
  :: d_step { /* vote_against, with DEAD */
       trackers[index].incarnation != 0 ->
       trackers[index].min_leased_incarnation = trackers[index].incarnation + 1;
       trackers[index].is_healthy = false;
       trackers[index].has_voted_against_ticket =
           trackers[index].has_voted_against_ticket || trackers[index].incarnation >= TICKET
     }
  :: d_step { /* a restart, or the removal of the pod; what the old process sent can still be read */
       trackers[index].incarnation = 0;
       trackers[index].min_leased_incarnation = 0;
       trackers[index].is_healthy = false
     }
  :: d_step { /* the consumer sends Renew, and the tracker answers */
       trackers[index].is_healthy && COVERS_TICKET(index) ->
       links[index].has_pending_grant = true;
       links[index].is_request_fresh = true
     }
  :: d_step { /* renew_lease */
       links[index].has_pending_grant ->
       links[index].has_grant = IS_ANSWER_FRESH(index);
       links[index].has_pending_grant = false;
       links[index].is_request_fresh = false
     }
  od
}

/* The pod takes a new incarnation when a tracker asks for one, or when it restarts. */
proctype run_pod() {
end:
  do
  :: d_step { pod_incarnation < MAX_INCARNATION -> pod_incarnation++ }
  od
}

/*
 * A tick marks the moment one lease duration before a later transfer start. Requests that were sent
 * before it no longer count for that start, and verdicts from before it must be in effect.
 */
proctype run_clock() {
  byte index;
  do
  :: d_step {
       is_ticket_excluded = VOTE_COUNT >= MAJORITY;
       for (index : 0 .. TRACKER_COUNT - 1) {
         links[index].is_request_fresh = false;
#ifndef NO_LEASE_EXPIRY
         links[index].has_grant = false
#endif
       }
       index = 0
     }
  od
}

proctype run_consumer() {
  do
  :: d_step { /* has_lease, then transfer_start */
       pod_incarnation >= TICKET &&
       links[0].has_grant + links[1].has_grant + links[2].has_grant >= REQUIRED_GRANT_COUNT ->
#ifdef SHOW_PROGRESS
       assert(false);
#endif
       assert(!is_ticket_excluded)
     }
  od
}

init {
  atomic {
    run run_tracker(0);
    run run_tracker(1);
    run run_tracker(2);
    run run_pod();
    run run_clock();
    run run_consumer()
  }
}
