#include "http/connection.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <utility>

namespace kvhandoff::http {
namespace {

/// How long a client that is still sending a refused request may be silent before it is closed.
constexpr Duration kLingerSilence = std::chrono::milliseconds(500);
/// Of pipelined requests that wait for a handler to finish.
constexpr std::size_t kMaxPipelinedBytes = std::size_t{256} << 10;
/// A body with so many received bytes continues in the `UploadQueue`, with larger reads.
constexpr std::size_t kMinUploadBytes = std::size_t{16} << 10;
constexpr std::size_t kSmallReadBytes = 2 * kMinUploadBytes;
/// A stream keeps a buffer up to this size between its events.
constexpr std::size_t kMaxRetainedOutputBytes = std::size_t{16} << 10;
/// Bounds the writes to a blocked socket.
constexpr int kWriteAttemptsPerTimeout = 8;

}  // namespace

MovedStream::MovedStream(std::unique_ptr<Stream> stream) : socket_(stream->release_socket()) {
  if (socket_.is_open()) return;
  stream_ = std::move(stream);
  stream_->wait_readable([] {});
  stream_->wait_writable([] {});
}

std::unique_ptr<Stream> MovedStream::take_stream(Runtime& runtime) {
  return stream_ ? std::move(stream_) : runtime.adopt_socket(socket_.release());
}

Connection::Connection(ServerContext& context, std::unique_ptr<Stream> stream)
    : context_(context), stream_(std::move(stream)), timer_(context.runtime.create_timer()) {
  wait_for_request();
}

Connection::Connection(ServerContext& context, MovedConnection moved)
    : context_(context),
      stream_(moved.stream.take_stream(context.runtime)),
      output_(std::move(moved.output)),
      state_(State::kResponding),
      framing_(moved.framing),
      is_request_open_(true),
      is_request_complete_(moved.is_request_complete),
      keeps_alive_(moved.keeps_alive),
      timer_(context.runtime.create_timer()),
      input_(std::move(moved.input)),
      cors_headers_(std::move(moved.cors_headers)),
      is_head_request_(moved.is_head_request),
      pending_response_(std::move(moved.pending_response)) {
  wait_for_input();
  if (!output_.empty()) write_output();
}

Connection::~Connection() {
  pending_response_.reset();
  release_reader();
  context_.upload_queue.remove_step(upload_id_);
  set_request_open(false);
}

void Connection::close_if_idle() {
  if (state_ == State::kReading && !reader_) close_after(Duration::zero());
}

void Connection::move_to_thread(Runtime& relay_thread, ArrivalHandler on_arrival) {
  if (state_ != State::kResponding) return;
  context_.move_connection(*this, relay_thread, std::move(on_arrival));
}

MovedConnection Connection::release_state() {
  MovedStream stream(std::move(stream_));
  is_request_open_ = false;
  return {.stream = std::move(stream),
          .input = std::move(input_),
          .output = output_.substr(output_offset_),
          .cors_headers = std::move(cors_headers_),
          .framing = framing_,
          .is_request_complete = is_request_complete_,
          .keeps_alive = keeps_alive_,
          .is_head_request = is_head_request_,
          .pending_response = std::move(pending_response_)};
}

void Connection::wait_for_request() {
  state_ = State::kReading;
  handler_ = nullptr;
  filtered_handler_ = nullptr;
  is_request_complete_ = keeps_alive_ = is_head_request_ = false;
  close_after(context_.server.is_draining ? Duration::zero() : context_.options.idle_timeout);
  parse_input({});
  wait_for_input();
}

// The connection reads for as long as a handler runs, because a disconnect follows all input.
void Connection::wait_for_input() {
  const bool is_full =
      state_ == State::kFlushing && input_.size() > context_.options.max_header_bytes;
  if (is_waiting_for_input_ || is_full) return;
  is_waiting_for_input_ = true;
  stream_->wait_readable([this] {
    if (!reader_ || reader_->get_received_body_bytes() < kMinUploadBytes) {
      upload_id_ = 0;
      read_input(kSmallReadBytes);
      return;
    }
    if (upload_id_ == 0) upload_id_ = context_.upload_queue.allocate_id();
    context_.upload_queue.add_step(upload_id_,
                                   [this] { return read_input(context_.read_buffer.size()); });
  });
}

std::size_t Connection::read_input(std::size_t max_byte_count) {
  is_waiting_for_input_ = false;
  const MutableBytes buffer =
      std::as_writable_bytes(std::span(context_.read_buffer)).first(max_byte_count);
  const IoResult result = stream_->read_some({&buffer, 1});
  if (result.error) {
    context_.destroy_connection(*this);
    return 0;
  }
  if (state_ == State::kLingering) {
    continue_lingering();
    return result.byte_count;
  }
  const std::string_view input(context_.read_buffer.data(), result.byte_count);
  const std::size_t earlier_body_bytes = body_claim_.get_byte_count();
  if (state_ == State::kReading) {
    parse_input(input);
  } else if (input_.append(input).size() > kMaxPipelinedBytes && state_ != State::kFlushing) {
    // The connection closes after this response, and HTTP makes the client repeat the others.
    input_.clear();
    keeps_alive_ = is_request_complete_ = false;
  }
  wait_for_input();
  return result.byte_count + (state_ == State::kReading ? 0 : earlier_body_bytes);
}

void Connection::parse_input(std::string_view input) {
  const bool is_buffered = !input_.empty();
  if (is_buffered) input = input_ += input;
  try {
    if (!input.empty()) parse_request(input);
  } catch (const std::exception& error) {
    send_response(to_error_response(error));
  }
  is_buffered ? input_.erase(0, input_.size() - input.size()) : input_.assign(input);
  if (state_ != State::kReading) release_reader();
}

void Connection::parse_request(std::string_view& input) {
  if (!reader_) {
    reader_.emplace(context_.options.max_header_bytes, context_.options.max_body_bytes);
    reader_->get_request()->start_time = context_.runtime.get_time();
    start_request_timeout(context_.options.header_timeout, "header");
  }
  if (!reader_->is_header_done()) {
    reader_->consume(input);
    if (!reader_->is_header_done()) return;
    route_request();
    if (state_ != State::kReading) return;
  }
  reader_->consume(input);
  if (!filtered_handler_) claim_body();
  if (reader_->is_done()) run_handler();
}

void Connection::route_request() {
  is_request_complete_ = reader_->is_done();
  keeps_alive_ = reader_->allows_keep_alive();
  is_head_request_ = reader_->get_request()->method == "HEAD";
  CorsAnswer cors = context_.server.router.create_cors_answer(*reader_->get_request());
  cors_headers_ = std::move(cors.headers);
  if (cors.preflight) return send_response(*cors.preflight);
  const auto route = context_.server.router.find_handler(*reader_->get_request());
  if (const auto* refusal = std::get_if<Response>(&route)) {
    send_response(*refusal);
    return;
  }
  handler_ = std::get<const Handler*>(route);
  const auto& filters = context_.server.header_filters;
  if (const auto filter = filters.find(reader_->get_request()->path); filter != filters.end()) {
    filtered_handler_ = filter->second();
  }
  if (filtered_handler_) reader_->discard_body();
  if (is_request_complete_) return;
  start_request_timeout(context_.options.body_timeout, "body");
  if (reader_->expects_continue()) {
    output_ += kContinueResponse;
    flush_output();
  }
}

void Connection::run_handler() {
  timer_->cancel();
  state_ = State::kResponding;
  is_request_complete_ = true;
  set_request_open(true);
  const std::shared_ptr<Request>& request = reader_->get_request();
  const ServerState& server = context_.server;
  Handler handler = filtered_handler_ ? filtered_handler_ : Handler(std::cref(*handler_));
  if (!server.relayed_requests) {
    pending_response_ = handler(*request, *this);
    return;
  }
  request->relay_thread = &context_.runtime;
  const auto preparer = server.preparers.find(request->path);
  if (preparer != server.preparers.end() && !filtered_handler_)
    handler = preparer->second(*request);
  pending_response_ = server.relayed_requests->relay_request(std::move(handler), request,
                                                             body_claim_.take_bytes(), *this);
}

void Connection::set_request_open(bool is_open) {
  if (std::exchange(is_request_open_, is_open) == is_open) return;
  ServerState& server = context_.server;
  const std::scoped_lock lock(server.mutex);
  is_open ? ++server.statistics.open_request_count : --server.statistics.open_request_count;
  if (is_open) server.retry_delay.record_request(context_.runtime.get_time());
}

void Connection::claim_body() {
  const std::size_t body_bytes = reader_->get_received_body_bytes();
  if (body_bytes == 0) return;
  // The last part of a body has cost its memory already, so it counts only against later requests.
  if (!reader_->is_done()) body_claim_.set_byte_count(body_bytes);
  if (*context_.server.memory_total > context_.options.max_total_body_bytes) {
    throw create_memory_error(context_.options.max_total_body_bytes);
  }
  body_claim_.set_byte_count(body_bytes);
}

void Connection::release_reader() {
  reader_.reset();
  body_claim_.set_byte_count(0);
  if (input_.empty()) input_.shrink_to_fit();
}

void Connection::start_request_timeout(Duration timeout, const char* part) {
  timer_->start(timeout, [this, timeout, part] {
    release_reader();
    send_response(RequestError(408, "request_timeout", "",
                               fmt::format("the request {} did not arrive within {}", part,
                                           std::chrono::round<std::chrono::milliseconds>(timeout)))
                      .to_response());
  });
}

void Connection::send_response(const Response& response) {
  if (state_ != State::kReading && state_ != State::kResponding) return;
  begin_response(response, Framing::kContentLength);
  end_response();
}

void Connection::start_stream(const Response& response) {
  if (state_ != State::kResponding) return;
  begin_response(response, Framing::kChunked);
  flush_output();
}

void Connection::write_chunk(std::string_view data) {
  if (state_ != State::kResponding) return;
  append_body(data);
  if (is_write_blocked_) claim_output();
  const ServerOptions& options = context_.options;
  if (count_unwritten_bytes() <= options.max_stalled_output_bytes) {
    context_.flush_queue.add_entry(*this);
  } else if (!is_write_blocked_) {
    flush_output();
  } else {
    close_if_too_slow();
  }
}

void Connection::write_chunk_now(std::string_view data) {
  if (state_ != State::kResponding || !output_.empty()) return write_chunk(data);
  output_.swap(context_.write_buffer);
  append_body(data);
  flush_output();
  if (output_.empty()) output_.swap(context_.write_buffer);
}

void Connection::list_memory(PrefetchList& list) const {
  list.add_range(this, 2 * kCacheLineBytes);
  list.add_range(&is_head_request_);
  list.add_range(stream_.get(), 3 * kCacheLineBytes);
}

void Connection::close_if_too_slow() {
  const ServerOptions& options = context_.options;
  const TimePoint now = context_.runtime.get_time();
  // A socket reports that it is writable only when a third of its buffer is free, so only a write
  // shows that a slow client reads.
  if (now - write_block_time_ >= options.write_timeout / kWriteAttemptsPerTimeout) write_output();
  if (state_ == State::kResponding &&
      (count_unwritten_bytes() > options.max_buffered_output_bytes ||
       now - write_block_time_ >= options.write_timeout)) {
    context_.server.access_statistics(
        [](ServerStatistics& statistics) { ++statistics.slow_client_count; });
    abort_response();
  }
}

void Connection::end_stream(std::string_view data) {
  if (state_ != State::kResponding) return;
  append_body(data);
  if (framing_ == Framing::kChunked && !is_head_request_) output_ += kLastChunk;
  end_response();
}

void Connection::break_stream(std::string_view data) {
  if (state_ != State::kResponding) return;
  append_body(data);
  keeps_alive_ = false;
  end_response();
}

void Connection::begin_response(const Response& response, Framing framing) {
  framing_ = framing;
  keeps_alive_ = keeps_alive_ && is_request_complete_ && context_.server.allows_keep_alive;
  HeaderOptions options{.framing = framing,
                        .keeps_alive = keeps_alive_,
                        .wall_time = context_.runtime.get_wall_time()};
  std::unique_lock lock(context_.server.mutex);
  ++context_.server.statistics.response_counts_by_status[response.status];
  if (response.is_retryable) {
    const std::chrono::milliseconds extra_delay =
        std::max(response.min_retry_delay, RetryDelay::kMinDelay) - RetryDelay::kMinDelay;
    options.retry_delay = std::min(
        context_.server.retry_delay.record_refusal(context_.runtime.get_time()) + extra_delay,
        RetryDelay::kMaxDelay);
  }
  lock.unlock();
  options.extra_headers = std::exchange(cors_headers_, {});
  append_response_header(response, options, output_);
  append_body(response.body);
}

void Connection::append_body(std::string_view data) {
  if (is_head_request_) return;
  if (framing_ == Framing::kChunked) {
    append_chunk(data, output_);
  } else {
    output_ += data;
  }
}

void Connection::end_response() {
  state_ = State::kFlushing;
  leave_queue();
  flush_output();
  claim_output();
  if (state_ == State::kFlushing && !output_.empty()) wait_for_last_reads();
}

void Connection::wait_for_last_reads() {
  timer_->start(context_.options.idle_timeout / kWriteAttemptsPerTimeout, [this] {
    write_output();
    if (state_ != State::kFlushing) return;
    const Duration silence = context_.runtime.get_time() - write_block_time_;
    silence >= context_.options.idle_timeout ? abort_response() : wait_for_last_reads();
  });
}

void Connection::claim_output() {
  if (output_.empty() && output_.capacity() > kMaxRetainedOutputBytes) output_.shrink_to_fit();
  output_claim_.set_byte_count(output_.empty() ? 0 : output_.capacity());
}

void Connection::flush_output() {
  if (!is_write_blocked_ && state_ != State::kClosing) write_output();
}

void Connection::write_output() {
  const ConstBytes buffer = std::as_bytes(std::span(output_)).subspan(output_offset_);
  const IoResult result = stream_->write_some({&buffer, 1}, WriteMode::kMessage);
  if (result.error) {
    abort_response();
    return;
  }
  output_offset_ += result.byte_count;
  // Moving the rest of a long response after each write would take quadratic time.
  if (output_offset_ >= count_unwritten_bytes()) output_.erase(0, std::exchange(output_offset_, 0));
  claim_output();
  if (is_write_blocked_) {
    if (result.byte_count > 0) write_block_time_ = context_.runtime.get_time();
  } else if (!output_.empty()) {
    is_write_blocked_ = true;
    write_block_time_ = context_.runtime.get_time();
    stream_->wait_writable([this] {
      is_write_blocked_ = false;
      flush_output();
    });
  } else if (state_ == State::kFlushing) {
    timer_->start(Duration::zero(), [this] { finish_request(); });
  }
}

void Connection::finish_request() {
  pending_response_.reset();
  output_.shrink_to_fit();
  set_request_open(false);
  if (keeps_alive_) {
    wait_for_request();
  } else if (is_request_complete_ && input_.empty()) {
    context_.destroy_connection(*this);
  } else {
    state_ = State::kLingering;
    input_.clear();
    linger_deadline_ = context_.runtime.get_time() + context_.options.body_timeout;
    continue_lingering();
  }
}

void Connection::continue_lingering() {
  const Duration remaining = linger_deadline_ - context_.runtime.get_time();
  if (remaining <= Duration::zero()) {
    context_.destroy_connection(*this);
    return;
  }
  close_after(std::min(remaining, kLingerSilence));
  wait_for_input();
}

void Connection::close_after(Duration delay) {
  timer_->start(delay, [this] { context_.destroy_connection(*this); });
}

void Connection::abort_response() {
  state_ = State::kClosing;
  close_after(Duration::zero());
}

}  // namespace kvhandoff::http
