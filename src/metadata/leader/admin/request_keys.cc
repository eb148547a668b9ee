#include "metadata/leader/admin/request_keys.h"

#include <fmt/format.h>

#include <algorithm>

#include "metadata/commands/commands.h"

namespace petal {

bool IsRepeatable(const GlobalState& state, const pb::AdminRequest& request) {
  return request.has_request_id() && state.feature_level >= kFeatureLevelV06 &&
         !request.has_measure_load() && !request.has_scrub_disk();
}

Task<Status> RememberKey(LeaderContext& context, uint64_t key, const pb::AdminRequest& request,
                         uint64_t attachment_id) {
  if (context.state.HasSeenKey(key)) co_return absl::OkStatus();
  // For every member from feature level 3, trust in no server only records the key.
  pb::AdminRequest empty_trust;
  empty_trust.set_idempotency_key(key);
  empty_trust.mutable_trust_servers();
  pb::Command command = MakeAdminCommand(empty_trust);
  *command.mutable_admin()->mutable_finished_request() = request;
  command.mutable_admin()->set_attachment_id(attachment_id);
  co_return co_await context.log.Commit(std::move(command));
}

Status CheckNotUndone(const GlobalState& state, const pb::AdminRequest& request) {
  const auto is_undone = [&](const pb::RequestRecord& record) {
    return record.is_undone() && record.idempotency_key() == request.idempotency_key();
  };
  if (std::ranges::none_of(state.request_records, is_undone)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "a metadata recovery may have undone this request, so it is not repeated; if it is still "
      "needed, run the command again, with a new --request-id if it had one");
}

Status CheckSameAttachment(const GlobalState& state, const pb::AdminRequest& request,
                           const pb::AdminResponse& response) {
  if (!request.has_attach_disk()) return absl::OkStatus();
  const auto record = std::ranges::find(state.request_records, request.idempotency_key(),
                                        &pb::RequestRecord::idempotency_key);
  if (record == state.request_records.end() || record->attachment_id() == 0 ||
      record->attachment_id() == response.endpoint().attachment().id()) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "the attachment of this request has ended, and another command has attached {:?} to {}; "
      "for its URI, run the command again, with a new --request-id if it had one",
      request.attach_disk().name(), request.attach_disk().gateway()));
}

}  // namespace petal
