// A rank's connection to its instance's `LoadCollector`.
#pragma once

#include "kvhandoff/paged.pb.h"
#include "kvhandoff/paged/receiver.h"
#include "library/net/channel.h"

namespace kvhandoff::paged {

[[nodiscard]] LoadStatus decode_status(const proto::LoadReport& report);

class LoadReporter final : net::Channel {
 public:
  LoadReporter(Runtime& runtime, const Address& collector_address, const std::string& secret);

  void send_status(ReportId report_id, std::size_t rank_index, const LoadStatus& status);
  void send_layer();
  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  void handle_frame(ConstBytes message, std::size_t payload_bytes) override;
  void handle_close(const net::CloseReason& /*reason*/) override { is_closed_ = true; }

  bool is_closed_ = false;
};

}  // namespace kvhandoff::paged
