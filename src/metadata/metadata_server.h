#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/metrics.h"
#include "base/status.h"
#include "metadata/change_witness.h"
#include "paxos/replicated_log.h"
#include "protocol/cluster_options.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace petal {

struct MetadataOptions {
  ClusterOptions cluster;
  // Where other nodes reach this server.
  std::string address;
  // Where it listens, if that differs from `address`.
  std::string listen_address;
  // The server fills in the two address fields.
  paxos::LogOptions log;
  // Milliseconds since 1970, only to label events. Without it they carry 0.
  std::function<int64_t()> get_unix_time_ms;
  // Threads beside that of the event loop, for the work that grows with the number of segments.
  size_t worker_count = 0;
  // Not null. By default it ends with the process.
  std::shared_ptr<ChangeWitness> change_witness = std::make_shared<ChangeWitness>();

  const std::string& GetListenAddress() const {
    return listen_address.empty() ? address : listen_address;
  }
};

// One replica of the global state, on one event loop. While it leads, it also detects failures,
// changes placement maps and answers administration requests.
class MetadataServer {
 public:
  // `storage` must outlive the server.
  static StatusOr<std::unique_ptr<MetadataServer>> Start(EventLoop& loop, Network& network,
                                                         paxos::Storage& storage,
                                                         MetadataOptions options);

  virtual ~MetadataServer() = default;

  virtual bool IsLeader() const = 0;
  virtual bool IsSoleVoter() const = 0;

  // Hands leadership to another server, for a planned shutdown.
  virtual void HandOver() = 0;
  // Records a clean stop, if that can prove the state after a reboot. The server must exit next.
  virtual void RecordStop(Callback on_done) = 0;

  virtual void ReportMetrics(MetricSink& sink) = 0;
};

}  // namespace petal
