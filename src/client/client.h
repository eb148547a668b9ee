#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/metrics.h"
#include "client/disk.h"
#include "client/payload_store.h"
#include "client/watermark_store.h"
#include "protocol/cluster_options.h"
#include "protocol/map.pb.h"
#include "protocol/problem_kinds.h"
#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace petal {

namespace pb {
class SavedClient;
}  // namespace pb

class ServerAddressCache;

// A map update's position in the history of one installation's global state.
struct UpdatePosition {
  uint64_t installation_id = 0;
  uint64_t epoch = 0;
  uint64_t term_id = 0;
};

struct ClientOptions {
  ClusterOptions cluster;
  // The gateway name to which disks are attached.
  std::string name;
  // A random non-zero number that is new for every process.
  uint64_t instance_id = 0;
  // Earlier instances that have provably exited. Their disks are taken over without a lease wait.
  std::vector<uint64_t> exited_instance_ids;
  // Null if the watermarks are to end with the process.
  std::shared_ptr<WatermarkStore> watermark_store;
  // What earlier instances have left in `watermark_store`; no entry is empty.
  std::vector<pb::EarlierWatermarks> earlier_watermarks;
  // The last argument that earlier instances have passed to `save_update_position`.
  UpdatePosition earlier_update;
  // May be null. It is called before an update is applied.
  std::function<void(const UpdatePosition&)> save_update_position;
  // The credentials that earlier instances knew to be revoked.
  std::set<uint64_t> revoked_serials;
  // May be null. It receives all known revocations before an update that lists one is applied.
  std::function<void(const std::set<uint64_t>& serials)> save_revocations;
  // The NBD URI of the gateway's exports, with "{}" in place of the export name. Empty if none.
  std::string uri_template;
  // A gateway with several threads runs one Client on each. Every disk belongs to one of them.
  uint32_t shard_index = 0;
  uint32_t shard_count = 1;
  // False splits reads evenly between two replicas whatever their load. It gains nothing, and
  // exists as the control of bench/server-death; see journal/read-shifting.md.
  bool shifts_reads = true;
  // Whether threads poll for a disk with serial requests; see SerialIoDetector.
  bool allows_polling = true;
  // Without it, the client needs a path to a metadata server until it has a disk.
  std::shared_ptr<ServerAddressCache> known_servers;
  // It will continue `instance_id` for a running process, and until then does not register.
  bool is_successor = false;
};

// The client library: registers as a gateway and serves the disks attached to it, on one event
// loop. Destruction drops the callbacks of pending requests.
class Client : public DiskDirectory {
 public:
  static std::unique_ptr<Client> Start(EventLoop& loop, Network& network, ClientOptions options);

  // Runs `on_ready` once the client has registered and knows its attachments.
  virtual void WaitUntilReady(Callback on_ready) = 0;

  // `on_changed` runs as soon as ListDisks may have changed, before the cluster learns of it.
  virtual void SetExportsCallback(Callback on_changed) = 0;

  // `name` must be in ListDisks.
  virtual const pb::Attachment& GetAttachment(const std::string& name) const = 0;

  // `describe_endpoint` supplies the result of an attach command, for a name in ListDisks.
  using EndpointCallback = absl::AnyInvocable<StatusOr<pb::Endpoint>(const std::string& name)>;
  virtual void SetEndpointCallback(EndpointCallback describe_endpoint) = 0;

  // `list_clients` returns those that may reconnect, which prevent `disk detach --if-unused` too.
  using RecordedClientsCallback =
      absl::AnyInvocable<std::vector<pb::ConnectedClient>(const std::string& name)>;
  virtual void SetRecordedClientsCallback(RecordedClientsCallback list_clients) = 0;

  // The disks that must admit no new client, because `disk detach --if-unused` has found none.
  virtual const std::set<std::string>& GetHeldNames() const = 0;

  // Each heartbeat reports the problem that `check_serving` returns, for the names in ListDisks.
  struct ServingProblem {
    ProblemKind kind;
    std::string detail;
  };
  using ServingCallback =
      absl::AnyInvocable<std::optional<ServingProblem>(const std::string& name)>;
  virtual void SetServingCallback(ServingCallback check_serving) = 0;

  // `on_detached` runs after a disk has left the directory. Its requests then fail with Aborted.
  virtual void SetDetachCallback(absl::AnyInvocable<void(const Disk&)> on_detached) = 0;

  virtual void ReportMetrics(MetricSink& sink) = 0;

  // Fails if the cluster has revoked `credential`, as far as this client knows.
  virtual Status CheckNotRevoked(const Identity& credential) const = 0;
  // `on_revoked` runs, from the event loop, after the client has learned of revocations.
  virtual void SetRevocationCallback(Callback on_revoked) = 0;

  // A successor process continues this client's instance, with its ownership and its requests. To
  // the cluster, that is a reconnection. The methods are in the order of their use.

  // Fails if this client has no state worth continuing.
  virtual Status CheckSavable() const = 0;
  // A handover repeats the device reads of unfinished requests, so a rapid series would starve
  // them. The next one must wait while this holds, which is for at most 2 s after the last.
  virtual bool HasRestoredRequests() = 0;
  // The addresses of the storage servers that have answered on a direct connection.
  virtual std::vector<std::string> ListConnectedServers() const = 0;
  // Returns Unavailable while a connection is still being opened; call it again until then. Fails
  // with another code if every connection has failed, and a server has refused one.
  virtual Status ConnectToServers(const std::vector<std::string>& addresses) = 0;
  // Those that SaveState would pass to the PayloadStore, and that cannot change before then.
  virtual std::vector<WritePayload> ListPayloads() = 0;
  // SaveState and RestoreState use `store`, unless it is null.
  virtual void SetPayloadStore(PayloadStore* store) = 0;
  // First runs the callbacks that are due. The client stays usable, but `saved` is outdated once
  // its event loop has continued.
  virtual void SaveState(pb::SavedClient& saved) = 0;
  // Has no effect outside the process. It moves data out of `saved`. The event loop must not
  // continue before ResumeRestoredRequests.
  virtual Status RestoreState(pb::SavedClient& saved) = 0;
  // Only once the previous process can no longer continue. A write that Disk::AdoptRequest has not
  // been called for counts as abandoned.
  virtual void ResumeRestoredRequests() = 0;
};

}  // namespace petal
