#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/metrics.h"
#include "base/status.h"
#include "runtime/task.h"
#include "runtime/tls/tls_network.h"
#include "runtime/uring/uring_loop.h"

namespace petal {

// The part of a daemon that runs on one thread. It is created and destroyed on that thread.
class Service {
 public:
  virtual ~Service() = default;

  // Prepares for a planned shutdown. The service is destroyed after `on_done`, or after a timeout.
  virtual void HandOver(Callback on_done) { on_done(); }
  // Follows HandOver, also after its timeout or without it. Stops acknowledging, and records that
  // the stored data is complete. It has a timeout too.
  virtual void RecordStop(Callback on_done) { on_done(); }

  virtual void ReportMetrics(MetricSink& /*sink*/) {}
};

using ServiceResult = StatusOr<std::unique_ptr<Service>>;
using ServiceStarter = std::function<Task<ServiceResult>(UringLoop&, TlsNetwork&)>;

// Lets a new process continue all services of a running one. It is used on the main thread.
class ProcessHandover {
 public:
  virtual ~ProcessHandover() = default;

  virtual bool IsSuccessor() const = 0;

  // Call it once the services have started. In a successor, it returns when the previous process
  // has exited; after an error, that successor must exit without destroying its services. It fails
  // if `stop_signals` becomes readable before the previous process has committed the handover.
  virtual Status Start(const FileDescriptor& stop_signals) = 0;

  // Call ServeSuccessor when it is readable.
  virtual const FileDescriptor& GetListener() const = 0;

  // Returns true if the successor has taken over. This process must then exit without destroying
  // its services. It gives up if `stop_signals` becomes readable.
  virtual bool ServeSuccessor(const FileDescriptor& stop_signals) = 0;
};

struct DaemonServices {
  // One per thread.
  std::vector<ServiceStarter> starters;
  // "IP:PORT" of the Prometheus endpoint; empty for none.
  std::string metrics_address;
  // For each thread; see TlsNetwork.
  uint32_t worker_count = 0;
  // Null if the role has none.
  std::shared_ptr<ProcessHandover> handover;
  // If set, it runs after a stop signal, once every service has been destroyed.
  std::function<Status()> record_stop;
};

struct DaemonOptions {
  std::shared_ptr<const TlsContext> tls;
  // Unless empty, this file receives the process id and is locked until the process exits.
  std::string pid_path;
  // Unless negative, this descriptor receives a newline once the daemon has started, and is closed.
  int ready_descriptor = -1;
};

// Runs each service on its own thread until SIGTERM, which hands over first, or SIGINT, which does
// not. If a service fails to start, stops the others and returns its error. Logs to standard error.
Status RunDaemon(const DaemonOptions& options, const DaemonServices& services);

}  // namespace petal
