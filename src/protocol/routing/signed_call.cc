#include "protocol/routing/signed_call.h"

#include <utility>

namespace petal {

Task<CallResult> CallThroughGateway(EventLoop& loop, ViewSigner& signer,
                                    std::shared_ptr<Channel> gateway, SignedCall call) {
  pb::RelayedRequest relayed;
  relayed.set_nonce(loop.GetSecretRandom());
  relayed.set_store(call.store);
  relayed.set_incarnation(call.incarnation);
  *relayed.mutable_request() = std::move(call.request);
  pb::Request request;
  pb::RelayCall& relay_call = *request.mutable_relay_call();
  relay_call.set_address(call.address);
  relay_call.set_timeout_ns(call.timeout.count());
  *relay_call.mutable_request() = signer.SignRequest(relayed);
  PETAL_CO_ASSIGN_OR_RETURN(const pb::Response response,
                            co_await gateway->Call(request, call.timeout + call.queue_timeout));
  co_return signer.VerifyResponse(response.relayed_response(), relay_call.request());
}

}  // namespace petal
