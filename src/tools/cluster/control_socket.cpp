#include "tools/cluster/control_socket.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <boost/json.hpp>
#include <stdexcept>

#include "os/files.h"
#include "tools/cluster/run_directory.h"

namespace kvhandoff::cluster {
namespace {

namespace asio = boost::asio;
using Protocol = asio::local::stream_protocol;
using boost::system::error_code;

constexpr std::size_t kMaxLineBytes = 4096;
constexpr auto kReplyTimeout = std::chrono::seconds(30);
constexpr std::string_view kPhaseKey = "phase_of";
/// In the order of `TargetPhase`.
constexpr std::array<std::string_view, 3> kPhaseNames = {"down", "started", "ready"};

/// A socket path has at most 107 bytes, so it names the directory by a descriptor.
Protocol::endpoint get_endpoint(const os::FileDescriptor& directory) {
  return {(os::get_descriptor_path(directory) / kControlSocketFileName).string()};
}

std::string send_request(const std::filesystem::path& run_directory,
                         const boost::json::object& request) {
  asio::io_context context;
  Protocol::socket socket(context);
  error_code error;
  socket.connect(get_endpoint(os::open_file(run_directory, O_PATH | O_DIRECTORY)), error);
  if (!error) asio::write(socket, asio::buffer(boost::json::serialize(request) + '\n'), error);
  std::string reply;
  if (!error) {
    error = asio::error::timed_out;
    asio::async_read_until(socket, asio::dynamic_buffer(reply), '\n',
                           [&](error_code result, std::size_t /*line_size*/) { error = result; });
    context.run_for(kReplyTimeout);
  }
  if (error) {
    throw std::runtime_error(fmt::format("no answer from the cluster in {}: {}",
                                         run_directory.string(), error.message()));
  }
  reply.pop_back();
  return reply;
}

}  // namespace

class ControlServer::Impl {
 public:
  Impl(asio::io_context& context, const std::filesystem::path& run_directory,
       std::function<void(const Fault&)> on_fault,
       std::function<TargetPhase(const Target&)> get_phase)
      : path_(run_directory / kControlSocketFileName),
        on_fault_(std::move(on_fault)),
        get_phase_(std::move(get_phase)),
        acceptor_(context, Protocol()) {
    std::filesystem::remove(path_);
    // Linux creates the file with the socket's mode, so it is never open to other users.
    os::check_system_call(::fchmod(acceptor_.native_handle(), S_IRUSR | S_IWUSR), "fchmod");
    acceptor_.bind(get_endpoint(os::open_file(run_directory, O_PATH | O_DIRECTORY)));
    acceptor_.listen();
    accept_client();
  }

  ~Impl() {
    std::error_code ignored;
    std::filesystem::remove(path_, ignored);
  }

 private:
  struct Client {
    Protocol::socket socket;
    std::string buffer{};
  };

  void accept_client() {
    acceptor_.async_accept([this](error_code error, Protocol::socket socket) {
      if (!error) serve_client(std::make_shared<Client>(Client{std::move(socket)}));
      accept_client();
    });
  }

  void serve_client(const std::shared_ptr<Client>& client) {
    asio::async_read_until(client->socket, asio::dynamic_buffer(client->buffer, kMaxLineBytes),
                           '\n', [this, client](error_code error, std::size_t /*line_size*/) {
                             if (error) return;
                             client->buffer = handle_request(client->buffer) + '\n';
                             asio::async_write(client->socket, asio::buffer(client->buffer),
                                               [client](error_code, std::size_t) {});
                           });
  }

  std::string handle_request(const std::string& line) {
    try {
      const boost::json::object request = boost::json::parse(line).as_object();
      if (const boost::json::value* target = request.if_contains(kPhaseKey)) {
        const TargetPhase phase = get_phase_(Target::parse(target->as_string()));
        return std::string(kPhaseNames.at(static_cast<std::size_t>(phase)));
      }
      on_fault_(Fault::from_json(request));
      return {};
    } catch (const std::exception& error) {
      return error.what();
    }
  }

  std::filesystem::path path_;
  std::function<void(const Fault&)> on_fault_;
  std::function<TargetPhase(const Target&)> get_phase_;
  Protocol::acceptor acceptor_;
};

ControlServer::ControlServer(asio::io_context& context, const std::filesystem::path& run_directory,
                             std::function<void(const Fault&)> on_fault,
                             std::function<TargetPhase(const Target&)> get_phase)
    : impl_(std::make_unique<Impl>(context, run_directory, std::move(on_fault),
                                   std::move(get_phase))) {}

ControlServer::~ControlServer() = default;

void send_fault(const std::filesystem::path& run_directory, const Fault& fault) {
  const std::string reply = send_request(run_directory, fault.to_json());
  if (!reply.empty()) throw std::runtime_error(reply);
}

TargetPhase fetch_target_phase(const std::filesystem::path& run_directory, const Target& target) {
  const std::string reply = send_request(run_directory, {{kPhaseKey, target.to_string()}});
  const auto* name = std::ranges::find(kPhaseNames, reply);
  if (name == kPhaseNames.end()) throw std::runtime_error(reply);
  return static_cast<TargetPhase>(name - kPhaseNames.begin());
}

}  // namespace kvhandoff::cluster
