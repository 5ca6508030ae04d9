/*
 * The release of a source buffer: src/library/transfer/offer_lifecycle.cpp, offer_table.cpp,
 * send_connection.cpp and receive_connection.cpp.
 *
 * Properties:
 *   - The consumer never reads a page that the source has reused.
 *   - No byte is written to the destination after the load was abandoned.
 *   - The buffer is not released while its producer still writes to it.
 *   - Once nothing can happen any more, the buffer is released.
 *
 * One offer of CHUNK_COUNT chunks and one consumer, in each of the three send modes. A borrowed
 * chunk is a reference to the source's page until the consumer reads it, as with a zero-copy send.
 * Timeouts, cancellations, a reset of the connection and the consumer's pause may come at any time.
 *
 * Each macro removes one safeguard:
 *   RELEASE_ON_TIMEOUT       a silent consumer's timeout counts as proof
 *   NO_DETACH                the release says `detached`, but keeps the pages
 *   NO_REVOKE                the release of revocable memory does not wait for the revocation
 *   RESET_IS_PROOF           memory that cannot be taken back is lent until the connection ends
 *   DETACH_ONE_SIDED         pages are detached although the reader goes by address
 *   ACKNOWLEDGE_BEFORE_READ  the consumer acknowledges a chunk when it sees its header
 *   CANCEL_IS_PROOF          the consumer's Cancel message counts as proof
 *   NO_PRODUCER_WAIT         the release does not wait for the producer
 *   CLAIM_AFTER_CANCEL       a cancelled offer can still be claimed
 *   NO_READ_ID_CHECK         chunks of an abandoned read go to its destination
 */

#define CHUNK_COUNT 3

mtype:mode = { COPY, REVOCABLE, BORROW_POOLED, BORROW_CALLER, ONE_SIDED };
mtype:message = { READ, ACKNOWLEDGE, CANCEL, CLOSE };

mtype:mode send_mode;
chan to_source = [CHUNK_COUNT + 3] of { mtype:message };

/* OfferLifecycle and SendState */
bool is_producing = true;
bool is_claimed;
bool is_cancelled;
bool is_stopped;
bool has_send_state;
bool is_connection_closed;
bool is_revoked;
bool has_false_proof;
byte published_count;
byte sent_count;
byte acknowledged_count;

/* The memory */
bool is_released;
bool is_reused;
bool is_detached;

/* The consumer */
byte read_count;
bool is_paused_for_ever;

#define IS_DETACHABLE (send_mode == BORROW_POOLED || send_mode == ONE_SIDED)

#define IS_ACKNOWLEDGED (acknowledged_count == sent_count)
#ifdef NO_REVOKE
#define IS_REVOKED true
#else
#define IS_REVOKED is_revoked
#endif
#define IS_PROVEN_BY_CLOSE (send_mode != REVOCABLE || IS_REVOKED)
/* find_release_proof */
#define HAS_PROOF \
  (IS_ACKNOWLEDGED || (is_connection_closed && IS_PROVEN_BY_CLOSE) || has_false_proof)

#ifdef NO_PRODUCER_WAIT
#define IS_PRODUCER_DONE true
#else
#define IS_PRODUCER_DONE (!is_producing)
#endif

#ifdef CLAIM_AFTER_CANCEL
#define CAN_CLAIM true
#else
#define CAN_CLAIM (!is_cancelled)
#endif

inline stop_send() {
  if
  :: is_claimed -> is_stopped = true; has_send_state = true
  :: else
  fi
}

inline cancel_offer() {
  is_cancelled = true;
  is_stopped = is_claimed;
  has_send_state = true
}

proctype run_producer() {
  do
  :: d_step { published_count < CHUNK_COUNT -> assert(!is_released); published_count++ }
  :: break
  od;
  atomic { /* finish_producing */
    is_producing = false;
    if
    :: published_count < CHUNK_COUNT -> cancel_offer()
    :: else
    fi
  }
}

proctype run_source() {
end:
  do
  :: atomic { /* claim_offer */
       !is_connection_closed && to_source ? [READ] -> to_source ? READ;
       is_claimed = CAN_CLAIM
     }
  :: d_step { /* send_chunk */
       is_claimed && !is_stopped && !is_connection_closed && sent_count < published_count ->
       assert(!is_reused);
       sent_count++
     }
  :: atomic { /* handle_acknowledge */
       !is_connection_closed && to_source ? [ACKNOWLEDGE] -> to_source ? ACKNOWLEDGE;
       acknowledged_count++;
       if
       :: acknowledged_count == CHUNK_COUNT -> stop_send()
       :: else
       fi
     }
  :: atomic {
       !is_connection_closed && to_source ? [CANCEL] -> to_source ? CANCEL;
#ifdef CANCEL_IS_PROOF
       has_false_proof = true;
#endif
       stop_send()
     }
  :: atomic { /* handle_close, at the end of the stream */
       !is_connection_closed && to_source ? [CLOSE] -> to_source ? CLOSE;
       is_connection_closed = true;
       stop_send()
     }
  :: atomic { /* the claim timeout, a dead verdict, or the producer's own cancellation */
       !is_cancelled -> cancel_offer()
     }
  :: atomic { /* check_consumer */
       is_claimed && !is_connection_closed ->
       is_connection_closed = true;
       stop_send()
     }
  :: atomic { /* ProofWaiter: Stream::revoke_payload returns true */
       is_connection_closed && send_mode == REVOCABLE && !is_revoked -> is_revoked = true
     }
#ifdef RELEASE_ON_TIMEOUT
  :: atomic { is_claimed && !has_false_proof -> has_false_proof = true; stop_send() }
#endif
  :: d_step { /* release_if_proven; then another request overwrites the blocks */
       !is_released && IS_PRODUCER_DONE && has_send_state && HAS_PROOF ->
#ifndef NO_DETACH
       is_detached = !IS_ACKNOWLEDGED && is_connection_closed && IS_DETACHABLE;
#endif
       is_released = true;
       is_reused = true
     }
  od
}

proctype run_network() {
  if
  :: atomic { /* handle_close, after a retransmission timeout or a firewall's reset */
       if
       :: is_claimed && !is_connection_closed ->
          is_connection_closed = true;
          stop_send()
       :: else
       fi
     }
  :: skip
  fi
}

proctype run_consumer() {
  bool is_abandoned;
  to_source ! READ;
end:
  do
  :: /* Closing the source's end does not recall what it has sent. */
     read_count < sent_count && !is_revoked ->
#ifdef ACKNOWLEDGE_BEFORE_READ
     to_source ! ACKNOWLEDGE;
#endif
     d_step {
       /* Detaching keeps the old pages for the kernel's references, but not for an address. */
       assert(send_mode == COPY || is_revoked || !is_reused || (is_detached && send_mode == BORROW_POOLED));
       read_count++;
       if
#ifndef NO_READ_ID_CHECK
       :: is_abandoned /* late_bytes */
#endif
       :: else -> assert(!is_abandoned) /* the chunk goes to the destination */
       fi
     }
#ifndef ACKNOWLEDGE_BEFORE_READ
     to_source ! ACKNOWLEDGE
#endif
  :: atomic { !is_abandoned -> is_abandoned = true; to_source ! CANCEL }
  :: to_source ! CLOSE -> break
  :: is_paused_for_ever = true -> break
  od
}

init {
  atomic {
    if
    :: send_mode = COPY
    :: send_mode = REVOCABLE
    :: send_mode = BORROW_POOLED
#ifdef RESET_IS_PROOF
    :: send_mode = BORROW_CALLER
#endif
#ifdef DETACH_ONE_SIDED
    :: send_mode = ONE_SIDED
#endif
    fi;
    run run_producer();
    run run_source();
    run run_network();
    run run_consumer()
  }
  timeout ->
#ifdef SHOW_PROGRESS
  assert(read_count < CHUNK_COUNT);
#endif
  assert(is_released)
}
