#pragma once

#include <boost/intrusive/list.hpp>
#include <memory>

#include "kvhandoff/runtime.h"

namespace kvhandoff::http {

/// Writes the buffered chunks of a server's connections in turn, a few in each pass of the loop.
///
/// A write costs far more than producing a token's event. While the loop keeps up, each event is
/// written in the next pass. When it does not, a connection collects several events before its
/// turn, so the work shrinks instead of the lag growing, and first tokens, new requests and
/// liveness messages do not wait behind thousands of writes. See journal/token-streaming.md.
class FlushQueue {
 public:
  /// Destroying an entry removes it from the queue.
  class Entry : public boost::intrusive::list_base_hook<
                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    virtual ~Entry() = default;
    virtual void flush_output() = 0;
  };

  explicit FlushQueue(Runtime& runtime) : timer_(runtime.create_timer()) {}

  /// An entry that is already queued keeps its position.
  void add_entry(Entry& entry);

 private:
  void schedule_pass();
  void flush_entries();

  boost::intrusive::list<Entry, boost::intrusive::constant_time_size<false>> entries_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace kvhandoff::http
