#include "http/client.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <list>

#include "http/cluster_keys.h"

namespace kvhandoff::http {
namespace {

namespace beast_http = boost::beast::http;

constexpr std::size_t kReadBytes = std::size_t{32} << 10;
/// A response that is open after so many reads is probably a long stream.
constexpr std::size_t kMinStreamReadCount = 4;
/// vLLM closes an idle connection after 5 s, and a request must not race with that.
constexpr Duration kMaxIdleTime = std::chrono::seconds(2);
/// After an error from an exception, vLLM's server closes the connection without announcing it.
constexpr Duration kErrorReuseDelay = std::chrono::milliseconds(200);

/// The idle connections to one server.
class ConnectionPool {
 public:
  ConnectionPool(Runtime& runtime, Address address)
      : runtime_(runtime), address_(std::move(address)) {}

  [[nodiscard]] std::unique_ptr<Stream> take_stream() {
    const TimePoint now = runtime_.get_time();
    const auto entry = std::find_if(entries_.rbegin(), entries_.rend(),
                                    [now](const Entry& each) { return each.reuse_time <= now; });
    if (entry == entries_.rend() || now >= entry->expiry) {
      return runtime_.connect(address_, Traffic::kControl);
    }
    std::unique_ptr<Stream> stream = std::move(entry->stream);
    entries_.erase(std::next(entry).base());
    return stream;
  }

  void return_stream(std::unique_ptr<Stream> stream, Duration reuse_delay) {
    const TimePoint now = runtime_.get_time();
    const auto entry = entries_.insert(entries_.end(), {std::move(stream), runtime_.create_timer(),
                                                        now + kMaxIdleTime, now + reuse_delay});
    const Task remove_entry = [this, entry] { entries_.erase(entry); };
    // Input can only be the server's close. The next exchange replaces this wait with its own.
    entry->stream->wait_readable(remove_entry);
    entry->timer->start(kMaxIdleTime, remove_entry);
  }

 private:
  struct Entry {
    std::unique_ptr<Stream> stream;
    std::unique_ptr<Timer> timer;
    /// After a pause of the process, a request can precede the overdue `timer`.
    TimePoint expiry;
    TimePoint reuse_time;
  };

  Runtime& runtime_;
  Address address_;
  std::list<Entry> entries_;
};

/// Destroying it early closes the connection, which is how a server learns of a cancellation.
class HttpExchange final : public Exchange {
 public:
  HttpExchange(const std::shared_ptr<ConnectionPool>& pool, std::vector<SharedText> output,
               Task on_progress)
      : pool_(pool),
        stream_(pool->take_stream()),
        on_progress_(std::move(on_progress)),
        output_(std::move(output)) {
    parser_.body_limit(kMaxBufferedBodyBytes);
    write_request();
    wait_for_input();
  }

  [[nodiscard]] bool has_connected() const override { return has_written_; }
  [[nodiscard]] bool has_own_connection() const override { return true; }
  void abort_connection() override {
    if (stream_) stream_->abort_connection();
  }

 private:
  // After a write error the read side ends the exchange, because a response may precede the error.
  void write_request() {
    std::vector<ConstBytes> buffers;
    buffers.reserve(output_.size());
    for (const SharedText& part : output_) buffers.push_back(std::as_bytes(std::span(part.text)));
    const IoResult result = stream_->write_some(buffers, WriteMode::kMessage);
    has_written_ |= result.byte_count > 0;
    std::size_t remaining_bytes = result.byte_count;
    for (SharedText& part : output_) {
      const std::size_t byte_count = std::min(remaining_bytes, part.text.size());
      part.text.remove_prefix(byte_count);
      remaining_bytes -= byte_count;
    }
    std::erase_if(output_, [](const SharedText& part) { return part.text.empty(); });
    if (!output_.empty() && !result.error) stream_->wait_writable([this] { write_request(); });
  }

  void wait_for_input() {
    stream_->wait_readable([this] { read_input(); });
  }

  void read_input() {
    prefetch_memory(this, sizeof(*this));
    prefetch_list_.prefetch_ranges();
    std::array<char, kReadBytes> bytes;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    const MutableBytes buffer = std::as_writable_bytes(std::span(bytes));
    const IoResult result = stream_->read_some({&buffer, 1});
    parse_input({bytes.data(), result.byte_count});
    // A body that only the end of the connection delimits could have been cut, so it is an error.
    if (result.error && !is_complete_ && error_.empty()) error_ = result.error.message();
    is_refused_ = result.error == std::errc::connection_refused;
    if (is_complete_ || !error_.empty()) {
      release_stream();
    } else {
      if (++read_count_ == kMinStreamReadCount) stream_->expect_frequent_reads();
      wait_for_input();
      if (result.byte_count == 0) return;
    }
    const Task on_progress = on_progress_;
    on_progress();
  }

  void release_stream() {
    const std::shared_ptr<ConnectionPool> pool = pool_.lock();
    if (pool && is_complete_ && parser_.keep_alive() && output_.empty() && input_.empty()) {
      pool->return_stream(std::move(stream_),
                          response_.status >= 400 ? kErrorReuseDelay : Duration{});
    }
    stream_.reset();
  }

  void read_header() {
    using Field = beast_http::field;
    response_.status = parser_.get().result_int();
    response_.content_type = parser_.get()[Field::content_type];
    for (const Field name : {Field::content_type, Field::content_length, Field::transfer_encoding,
                             Field::connection, Field::keep_alive}) {
      parser_.get().erase(name);
    }
    for (const auto& field : parser_.get()) {
      response_.headers.push_back({field.name_string(), field.value()});
    }
    parser_.get().clear();
    if (parser_.chunked()) parser_.body_limit(boost::none);
  }

  void parse_input(std::string_view input) {
    const bool is_buffered = !input_.empty();
    if (is_buffered) input = input_ += input;
    boost::beast::error_code error;
    std::size_t parsed_bytes = 0;
    while (parsed_bytes < input.size() && !error && !parser_.is_done()) {
      parsed_bytes += parser_.put(boost::asio::buffer(input) + parsed_bytes, error);
      if (response_.status == 0 && parser_.is_header_done()) read_header();
    }
    is_buffered ? input_.erase(0, parsed_bytes) : input_.assign(input.substr(parsed_bytes));
    // New memory is still in the CPU's cache, unlike a buffer that waits between tokens.
    std::string body = std::move(parser_.get().body());
    parser_.get().body().clear();
    response_.body.empty() ? response_.body = std::move(body) : response_.body += body;
    if (error && error != beast_http::error::need_more) {
      error_ = "malformed HTTP response: " + error.message();
    } else if (response_.body.size() + input_.size() > kMaxBufferedBodyBytes) {
      error_ = fmt::format("the response exceeds {} bytes", kMaxBufferedBodyBytes);
    } else {
      is_complete_ = parser_.is_done();
    }
  }

  std::weak_ptr<ConnectionPool> pool_;
  std::unique_ptr<Stream> stream_;
  beast_http::response_parser<beast_http::string_body> parser_;
  Task on_progress_;
  /// Empty once it is written.
  std::vector<SharedText> output_;
  bool has_written_ = false;
  std::size_t read_count_ = 0;
  std::string input_;
};

class HttpClient final : public Client {
 public:
  HttpClient(Runtime& runtime, Address address, std::string_view secret)
      : authority_(address.to_string()),
        cluster_keys_(derive_cluster_keys(secret)),
        pool_(std::make_shared<ConnectionPool>(runtime, std::move(address))) {}

  std::unique_ptr<Exchange> start_exchange(Request request, Task on_progress) override {
    std::vector<SharedText> output{share_text(format_header(request))};
    output.insert(output.end(), request.body_prefix.begin(), request.body_prefix.end());
    output.push_back(share_text(std::move(request.body)));
    return std::make_unique<HttpExchange>(pool_, std::move(output), std::move(on_progress));
  }

 private:
  [[nodiscard]] std::string format_header(const Request& request) const {
    beast_http::request<beast_http::empty_body> message;
    message.method_string(request.method);
    message.target(request.path);
    message.set(beast_http::field::host, authority_);
    if (request.method != "GET") {
      message.set(beast_http::field::content_type, "application/json");
      message.content_length(request.count_body_bytes());
    }
    for (const Header& header : request.headers) message.set(header.name, header.value);
    if (!cluster_keys_.empty()) message.set(kClusterKeysHeader, cluster_keys_);
    const beast_http::fields::writer writer(message, message.version(), message.method());
    return boost::beast::buffers_to_string(writer.get());
  }

  std::string authority_;
  std::string cluster_keys_;
  std::shared_ptr<ConnectionPool> pool_;
};

}  // namespace

std::unique_ptr<Client> create_client(Runtime& runtime, Address address, std::string_view secret) {
  return std::make_unique<HttpClient>(runtime, std::move(address), secret);
}

}  // namespace kvhandoff::http
