#pragma once

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <string_view>

#include "transport/file_descriptor.h"

namespace kvhandoff::bench {

/// Reads many sockets in one batch each millisecond. Compared with an asynchronous read on each, it
/// saves a wake-up and a failing `recv` for each token, and times tokens up to 1 ms late. See
/// journal/load-generator.md.
class StreamPoller {
 public:
  class Reader {
   public:
    virtual ~Reader() = default;
    [[nodiscard]] virtual int get_descriptor() const = 0;
    /// `bytes` is valid during the call. The reader may remove itself, but no other reader.
    virtual void handle_read(boost::system::error_code error, std::string_view bytes) = 0;
  };

  explicit StreamPoller(boost::asio::io_context& context);

  void add_reader(Reader& reader);
  /// Call it before the reader's descriptor is closed.
  void remove_reader(const Reader& reader);

 private:
  void schedule_poll();
  void read_ready_sockets();

  transport::FileDescriptor epoll_;
  boost::asio::steady_timer timer_;
  std::size_t reader_count_ = 0;
  bool is_scheduled_ = false;
  std::array<char, 16'384> buffer_{};
};

}  // namespace kvhandoff::bench
