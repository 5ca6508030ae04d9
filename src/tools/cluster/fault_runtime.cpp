#include "tools/cluster/fault_runtime.h"

#include "library/net/forwarding_runtime.h"
#include "tools/cluster/fault_link.h"

namespace kvhandoff::cluster {
namespace {

/// The caller's handle. The link outlives it while its close is held.
class FaultStream final : public Stream {
 public:
  explicit FaultStream(std::shared_ptr<FaultLink> link) : link_(std::move(link)) {}
  ~FaultStream() override { link_->close(); }

  IoResult read_some(std::span<const MutableBytes> buffers) override {
    return link_->read_some(buffers);
  }
  IoResult write_some(std::span<const ConstBytes> buffers, WriteMode mode) override {
    return link_->write_some(buffers, mode);
  }
  void wait_readable(Task task) override { link_->wait_readable(std::move(task)); }
  void wait_writable(Task task) override { link_->wait_writable(std::move(task)); }
  void set_read_watermark(std::size_t byte_count) override {
    link_->set_read_watermark(byte_count);
  }
  void reserve_receive_buffer(std::size_t byte_count) override {
    link_->reserve_receive_buffer(byte_count);
  }
  void expect_frequent_reads() override { link_->expect_frequent_reads(); }
  [[nodiscard]] int release_socket() override { return link_->release_socket(); }
  [[nodiscard]] std::optional<PacketCounts> get_packet_counts() override {
    return link_->get_packet_counts();
  }
  [[nodiscard]] UnreadInput get_unread_input() override { return link_->get_unread_input(); }
  [[nodiscard]] bool is_one_sided() const override { return link_->is_one_sided(); }
  [[nodiscard]] bool intercepts_payload() const override { return link_->intercepts_payload(); }

 private:
  std::shared_ptr<FaultLink> link_;
};

class FaultRuntime final : public net::ForwardingRuntime {
 public:
  FaultRuntime(Runtime& inner, FaultTable table, std::uint32_t node_index)
      : ForwardingRuntime(inner),
        scheduler_(std::make_unique<FaultScheduler>(inner, std::move(table), node_index)) {}
  ~FaultRuntime() override {
    get_inner().run_and_wait([this] { scheduler_.reset(); });
  }

  std::unique_ptr<Stream> connect(const Address& address, Traffic traffic) override {
    return std::make_unique<FaultStream>(
        std::make_shared<FaultLink>(*scheduler_, traffic, address));
  }

  std::unique_ptr<Listener> listen(const Address& address, Traffic traffic,
                                   AcceptHandler on_accept) override {
    return get_inner().listen(
        address, traffic,
        [this, traffic, handler = std::move(on_accept)](std::unique_ptr<Stream> stream) {
          handler(std::make_unique<FaultStream>(
              std::make_shared<FaultLink>(*scheduler_, traffic, std::move(stream))));
        });
  }

  std::unique_ptr<Stream> adopt_socket(int socket) override {
    return std::make_unique<FaultStream>(std::make_shared<FaultLink>(
        *scheduler_, Traffic::kControl, get_inner().adopt_socket(socket)));
  }

 private:
  std::unique_ptr<FaultScheduler> scheduler_;
};

}  // namespace

std::unique_ptr<Runtime> create_fault_runtime(Runtime& inner, FaultTable table,
                                              std::uint32_t node_index) {
  return std::make_unique<FaultRuntime>(inner, std::move(table), node_index);
}

}  // namespace kvhandoff::cluster
