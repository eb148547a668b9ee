#pragma once

#include <memory>
#include <string>

#include "protocol/channel.h"
#include "protocol/identifiers.h"
#include "protocol/view_signer.h"

namespace petal {

// A request for one incarnation of a store, which a gateway forwards on its existing connection.
struct SignedCall {
  std::string address;
  StoreId store = 0;
  Epoch incarnation = 0;
  pb::Request request;
  // The gateway applies it, after any wait for earlier calls to the server.
  Duration timeout{};
  // Bounds that wait.
  Duration queue_timeout{};
};

// The request and its response are signed, so the gateway can drop them but not forge them. Errors
// are not signed. Fails with FailedPrecondition if the gateway got no response from the store.
Task<CallResult> CallThroughGateway(EventLoop& loop, ViewSigner& signer,
                                    std::shared_ptr<Channel> gateway, SignedCall call);

}  // namespace petal
