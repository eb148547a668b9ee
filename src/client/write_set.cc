#include "client/write_set.h"

#include <fmt/format.h>

#include <algorithm>

namespace petal {

// The leader waits a whole period on its own clock, which may run at another rate.
Duration WriteSet::GetLeasePeriod() const { return context_.GetTiming().read_lease * 9 / 10; }

void WriteSet::SetExclusiveGeneration(Generation generation) {
  exclusive_generation_ = generation;
  exclusive_time_ = view_.config.generation >= generation ? handover_time_ : Time::max();
}

void WriteSet::SetView(const SegmentView& view) {
  const bool is_same_generation = view.config.generation == view_.config.generation;
  if (!is_same_generation) {
    watermark_ = 0;
    handover_time_ = context_.GetLoop().GetTime();
    if (view.config.generation >= exclusive_generation_)
      exclusive_time_ = std::min(exclusive_time_, handover_time_);
  }
  const auto old_members = std::exchange(members_, {});
  // Every takeover waits for the lease of the old view, so reads need not wait for new members.
  const Time lease_expiry =
      is_same_generation && IsActive() && !old_members.empty()
          ? std::ranges::min_element(old_members, {}, &Member::lease_expiry)->lease_expiry
          : Time();
  // A write completes when a reply arrives, so one member at least must be sent each write again.
  const bool adds_member =
      std::ranges::any_of(view.config.replicas, [&](const ReplicaEntry& entry) {
        return entry.IsInWriteSet() && view_.config.FindReplica(entry.store) == nullptr;
      });
  view_ = view;
  StoreFirstWatermark();
  for (const ReplicaEntry& entry : view_.config.replicas) {
    if (!entry.IsInWriteSet()) continue;
    Member member{.entry = entry,
                  .link = &context_.GetLink(view_.GetAddress(entry)),
                  .condition = &context_.GetCondition(entry.store),
                  .sent_sequence = watermark_,
                  .durable_sequence = watermark_,
                  .lease_expiry = lease_expiry};
    for (const std::string& address : view_.addresses) member.link->AddNeighbour(address);
    bool was_member = false;
    for (const Member& old : old_members) {
      if (old.entry.store == entry.store) member.block_limit = old.block_limit;
      const bool is_same =
          old.entry.store == entry.store && old.entry.incarnation == entry.incarnation;
      was_member = was_member || is_same;
      // The survivor of a failure is the busiest member, and a duplicate would wait for its commit.
      if (adds_member && is_same_generation && entry.IsCurrent() && old.entry == entry) {
        member.sent_sequence = member.durable_sequence = old.durable_sequence;
      }
    }
    if (!was_member) member.link->EndReconnectDelay();
    members_.push_back(member);
  }
}

Member* WriteSet::FindMember(const IoTag& tag) {
  if (tag.epoch != view_.config.epoch) return nullptr;
  for (Member& member : members_) {
    if (member.entry.store == tag.store) return &member;
  }
  return nullptr;
}

bool WriteSet::Send(Member& member, IoRequest request, ByteSpan data) {
  ServerLink& link = *member.link;
  if (!link.Connect()) return false;
  if (std::exchange(member.view_connection, link.GetConnectionNumber()) !=
      link.GetConnectionNumber()) {
    link.SendView(view_);
  }
  request.tag.segment = view_.id;
  request.tag.store = member.entry.store;
  request.tag.epoch = view_.config.epoch;
  const Time now = context_.GetLoop().GetEventTime();
  request.tag.send_time_ns = now.time_since_epoch().count();
  if (context_.IsPolling(now)) request.flags |= IoRequest::kPollingFlag;
  request.watermark = watermark_;
  link.Send(request, data);
  return true;
}

const std::string* WriteSet::FindSoleServer() const {
  const std::string* server = nullptr;
  for (const Member& member : members_) {
    if (server != nullptr && *server != member.link->GetServerName()) return nullptr;
    server = &member.link->GetServerName();
  }
  return server;
}

bool WriteSet::AdmitAcknowledgement() const {
  const std::string* server = FindSoleServer();
  return server == nullptr || context_.GetSecondServerWatch().AdmitSoleCopy(*server);
}

void WriteSet::VoidLease() { void_lease_end_ = context_.GetLoop().GetTime() + GetLeasePeriod(); }

bool WriteSet::HasLease() const {
  const Time min_expiry = std::max(context_.GetLoop().GetTime(), GetVoidLeaseEnd());
  return IsActive() && std::all_of(members_.begin(), members_.end(), [&](const Member& member) {
           return member.lease_expiry > min_expiry;
         });
}

bool WriteSet::RenewLease(Duration margin) {
  if (!IsOwned()) return true;
  const Time deadline = std::max(context_.GetLoop().GetTime() + margin, GetVoidLeaseEnd());
  bool has_sent_all = true;
  for (Member& member : members_) {
    if (member.is_renewing || (member.has_accepted && member.lease_expiry > deadline)) continue;
    const IoTag tag{.operation = IoOperation::kRenewLease,
                    .sequence = member.condition->reservation_number};
    const SpaceReservation reservation{member.condition->reserved_bytes};
    member.is_renewing = Send(member, {tag}, GetStructBytes(reservation));
    has_sent_all = has_sent_all && member.is_renewing;
  }
  return has_sent_all;
}

void WriteSet::ExtendLease(Member& member, const IoReply& reply) {
  const Time send_time = std::min(reply.tag.GetSendTime(), context_.GetLoop().GetEventTime());
  member.lease_expiry = std::max(member.lease_expiry, send_time + GetLeasePeriod());
  member.has_accepted = true;
}

bool WriteSet::IsStuck() const {
  const auto is_blocking = [&](const Member& member) {
    return member.is_refusing || member.link->IsFailing() ||
           member.link->GetSilence() > context_.GetTiming().heartbeat_interval;
  };
  return (generation_ != 0 && !HasLease()) || std::ranges::any_of(members_, is_blocking);
}

std::string WriteSet::DescribeState() const {
  std::string text = fmt::format("at epoch {}", view_.config.epoch);
  if (!IsActive()) text += IsOwned() ? ", which is sealed" : ", which is not handed over";
  if (const std::string* server = FindSoleServer(); server != nullptr && IsActive()) {
    const std::string reason = context_.GetSecondServerWatch().DescribeSecondServer(*server);
    if (!reason.empty()) text += "; writes need a second copy, because " + reason;
  }
  for (const Member& member : members_) {
    text += fmt::format(
        "; the {} replica {}, has {} unacknowledged writes, and its {}", GetStateName(member.entry),
        member.is_refusing                                   ? "refuses writes"
        : member.lease_expiry > context_.GetLoop().GetTime() ? "grants a lease"
                                                             : "grants no lease",
        member.sent_sequence - member.durable_sequence, member.link->DescribeState());
  }
  return text;
}

}  // namespace petal
