#pragma once

#include <functional>
#include <memory>
#include <string>

#include "client/client.h"
#include "protocol/admin_client.h"
#include "runtime/task.h"

namespace petal {

// The client library, registered as a gateway for the duration of one command. The leader forgets
// the gateway soon after it has exited with no disk attached.
class TemporaryGateway {
 public:
  // Sets `options.instance_id`. `timeout` bounds each step of AttachDisk.
  TemporaryGateway(EventLoop& loop, Network& network, ClientOptions options, Duration timeout);

  Task<Status> WaitForRegistration(AdminClient& admin);

  // Attaches "DISK" or "DISK@SNAPSHOT". The caller detaches it, even if this fails.
  // See pb::AdminRequest::AttachDisk for `is_for_restore`.
  Task<StatusOr<std::shared_ptr<Disk>>> AttachDisk(AdminClient& admin, std::string name,
                                                   bool is_for_restore = false);

  // Calls `on_refused` once the leader refuses the credential. Disk requests would wait forever.
  Task<> WatchCredential(AdminClient& admin, std::function<void(Status)> on_refused);

 private:
  Task<Status> CheckMayAttach(AdminClient& admin);

  EventLoop& loop_;
  ClientOptions options_;
  Duration timeout_;
  std::unique_ptr<Client> client_;
};

}  // namespace petal
