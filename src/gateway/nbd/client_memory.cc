#include "gateway/nbd/client_memory.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace petal {
namespace {

constexpr Duration kPollInterval = 10ms;
// What each connection may hold beyond the limit.
constexpr size_t kMinConnectionBytes = 128 * kKiB;
// A client that transfers less within NbdLimits::client_stall_timeout has stalled.
constexpr uint64_t kMinProgressBytes = 64 * kKiB;

}  // namespace

ClientMemory::Account::Account(ClientMemory& memory, Group& group, Callback on_retry,
                               Callback on_stalled)
    : memory_(memory),
      group_(group),
      on_retry_(std::move(on_retry)),
      on_stalled_(std::move(on_stalled)) {
  memory.accounts_.push_back(this);
}

void ClientMemory::Account::Close() {
  SetUsage({});
  SetWait(Wait::kNone);
  std::erase(memory_.accounts_, this);
}

void ClientMemory::Account::SetUsage(const Usage& usage) {
  memory_.total_bytes_ -= GetBytes();
  usage_ = usage;
  memory_.total_bytes_ += GetBytes();
  if (memory_.receiver_ == this && usage.missing_payload_bytes == 0) memory_.receiver_ = nullptr;
  if (!WaitsForClient() || usage.transferred_bytes >= progress_bytes_ + kMinProgressBytes) {
    progress_bytes_ = usage.transferred_bytes;
    stall_duration_ = {};
  }
}

bool ClientMemory::Account::AdmitOperation(size_t connection_bytes, size_t disk_bytes,
                                           bool has_turn) {
  SetWait(Wait::kNone);
  if (connection_bytes <= kMinConnectionBytes) return true;
  if (memory_.IsOverLimit() && (disk_bytes >= memory_.limits_.reserved_bytes_per_connection ||
                                (group_.waiter_count_ != 0 && !has_turn))) {
    SetWait(Wait::kOperation);
    return false;
  }
  admission_number_ = ++memory_.admission_count_;
  return true;
}

bool ClientMemory::Account::AdmitPayload() {
  if (memory_.IsOverLimit() && memory_.receiver_ == nullptr) memory_.receiver_ = this;
  const bool is_admitted = !memory_.IsOverLimit() || memory_.receiver_ == this;
  SetWait(is_admitted ? Wait::kNone : Wait::kPayload);
  return is_admitted;
}

bool ClientMemory::Account::WaitsForClient() const {
  return wait_ != Wait::kPayload && (GetBytes() != 0 || memory_.receiver_ == this);
}

void ClientMemory::Account::SetWait(Wait wait) {
  if (wait_ == Wait::kOperation) --group_.waiter_count_;
  wait_ = wait;
  if (wait_ == Wait::kOperation) ++group_.waiter_count_;
  if (wait_ == Wait::kNone) return;
  memory_.poll_timer_.StartIfIdle(kPollInterval, [&memory = memory_] { memory.PollAccounts(); });
}

void ClientMemory::PollAccounts() {
  std::vector<Account*> accounts = accounts_;
  std::ranges::stable_sort(accounts, {}, [](const Account* account) {
    return std::pair(account->usage_.missing_payload_bytes, account->admission_number_);
  });
  for (Account* account : accounts) {
    if (account->wait_ == Account::Wait::kOperation) account->SetWait(Account::Wait::kNone);
    if (account->WaitsForClient()) account->stall_duration_ += kPollInterval;
  }
  for (Account* account : accounts) account->on_retry_();
  const auto is_blocked_by_others = [](const Account* account) {
    return account->wait_ != Account::Wait::kNone && !account->WaitsForClient();
  };
  if (std::ranges::any_of(accounts_, is_blocked_by_others)) CloseStalledAccounts();
}

void ClientMemory::CloseStalledAccounts() {
  std::vector<Account*> accounts = accounts_;
  std::ranges::stable_sort(accounts, std::greater(), &Account::GetBytes);
  for (Account* account : accounts) {
    if (!IsOverLimit() || account->stall_duration_ < limits_.client_stall_timeout) continue;
    spdlog::warn("closing one of the stalled NBD connections, because clients hold over {} MiB",
                 limits_.max_client_bytes / kMiB);
    account->on_stalled_();
  }
}

}  // namespace petal
