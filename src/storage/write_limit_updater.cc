#include "storage/write_limit_updater.h"

#include <algorithm>
#include <utility>

#include "protocol/feature_level.h"
#include "storage/replica/replica.h"

namespace petal {
namespace {

constexpr Duration kForwardedCallTimeout = 4s;

}  // namespace

void WriteLimitUpdater::ApplyLimits(const pb::WriteLimits& limits) {
  for (const pb::WriteLimits::Store& limit : limits.stores()) {
    LocalStore* store = stores_.FindStore(limit.id());
    if (store != nullptr)
      store->GetQuota().SetLimit(limit.limit_bytes(), limit.has_extended_fill());
  }
  for (Responder& responder : std::exchange(sent_refreshes_, {}))
    responder.SendStatus(absl::OkStatus());
}

void WriteLimitUpdater::RefreshLimits(Responder responder) {
  unsent_refreshes_.push_back(std::move(responder));
  leader_.RequestHeartbeat();
}

Task<> WriteLimitUpdater::CallLeader(std::string gateway, pb::Request request,
                                     Responder responder) {
  const DiskId disk = request.request_space().disk();
  const auto knows_owner = [&](const std::unique_ptr<LocalStore>& store) {
    for (const Replica* replica = store->FindReplicaFrom({disk, 0});
         replica != nullptr && replica->GetId().disk == disk;
         replica = store->FindReplicaFrom({disk, replica->GetId().index + 1})) {
      if (replica->GetView().owner == gateway) return true;
    }
    return false;
  };
  const std::shared_ptr<Channel> channel = leader_.GetChannel();
  CallResult result = absl::AbortedError("no leader answers requests for space");
  if (std::ranges::none_of(stores_.GetStores(), knows_owner)) {
    result = absl::PermissionDeniedError("the gateway does not own the disk");
  } else if (channel != nullptr && node_.feature_level >= kFeatureLevelV06) {
    CallResult answer = co_await channel->Call(request, kForwardedCallTimeout);
    if (channel->IsOpen()) result = std::move(answer);
  }
  responder.Send(std::move(result));
}

}  // namespace petal
