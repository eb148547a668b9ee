#pragma once

#include <memory>
#include <set>
#include <string>
#include <string_view>

#include "client/disk.h"
#include "gateway/nbd/nbd_limits.h"
#include "gateway/nbd/nbd_protocol.h"
#include "runtime/network.h"

namespace petal {

namespace pb {
class SavedNbdNegotiation;
}  // namespace pb

// The server's side of the fixed newstyle handshake. It only writes to its stream.
class NbdNegotiation {
 public:
  enum class State {
    kAwaitingClientFlags,
    kAwaitingOption,
    // NBD_OPT_STARTTLS is acknowledged, and ContinueOverTls is to be called.
    kStartingTls,
    // The next option names a disk of another thread. A later Consume examines it again.
    kChangingThread,
    // The next option selects a disk that another gateway may serve. A later Consume examines it
    // again.
    kAwaitingOwnership,
    kSucceeded,
    // The connection is to be closed once its output is sent.
    kEnded,
    // The connection is to be closed at once.
    kFailed,
  };

  // The result of NBD_OPT_SET_META_CONTEXT.
  struct Contexts {
    std::string disk_name;
    bool has_allocation = false;
    uint32_t bitmap_layer = 0;
  };

  // What another thread needs to continue a negotiation without TLS.
  struct Handover {
    std::string disk_name;
    uint32_t client_flags = 0;
    bool has_structured_replies = false;
    Contexts contexts;
    // The received bytes, from the option that names the disk.
    std::string input;
    // The timeouts of the negotiation count from this time. NbdServer sets it.
    Time start_time;
  };

  // Returns whether the connection may enter the transmission phase on a disk.
  using AdmitCallback = absl::AnyInvocable<bool(const Disk&)>;

  // `requires_tls` selects the specification's FORCEDTLS mode over NOTLS.
  NbdNegotiation(Stream& stream, DiskDirectory& directory, const NbdLimits& limits,
                 bool requires_tls, AdmitCallback admit);

  // One of these two, or RestoreState, comes first.
  void WriteGreeting();
  void ContinueAfterHandover(const Handover& handover);

  void ContinueOverTls(Stream& stream);

  // Returns how many bytes it consumed. Consumes none after the negotiation's last option.
  size_t Consume(ByteSpan data);

  // Later options do not wait in kAwaitingOwnership.
  void StopAwaitingOwnership() { awaits_ownership_ = false; }

  State GetState() const { return state_; }

  // Valid in the state kChangingThread. `input` is what Consume left.
  Handover CreateHandover(ByteSpan input) const;

  // Valid in the state kSucceeded.
  const std::shared_ptr<Disk>& GetDisk() const { return disk_; }
  nbd::Features GetFeatures() const;

  // Defined in saved_connection.cc.
  void SaveState(pb::SavedNbdNegotiation& saved) const;
  void RestoreState(const pb::SavedNbdNegotiation& saved);

 private:
  size_t ConsumeClientFlags(ByteSpan data);
  size_t ConsumeOption(ByteSpan data);
  bool NamesDiskOfOtherThread(ByteSpan payload);
  bool NeedsOwnership();
  void HandleOption(ByteSpan payload);
  void HandleExportName(std::string_view name);
  void HandleStartTls(ByteSpan payload);
  void HandleList();
  void HandleInfoOrGo(ByteSpan payload);
  void HandleMetaContext(ByteSpan payload);
  void MatchBitmapContexts(const Disk& disk, const std::set<std::string_view>& queries);

  nbd::ExportInfo DescribeExport(const Disk& disk) const;
  // The payload is `prefix` followed by `suffix`.
  void Reply(nbd::OptionReply type, ByteSpan prefix = {}, ByteSpan suffix = {});
  void ReplyError(nbd::OptionReply type, std::string_view message);
  void Fail(std::string_view reason);

  Stream* stream_;
  DiskDirectory& directory_;
  const NbdLimits& limits_;
  const bool requires_tls_;
  bool has_tls_ = false;
  const bool is_direct_;
  // A write of a client that is not direct can follow no other gateway's ownership. So that must
  // end before the negotiation does.
  bool awaits_ownership_ = !is_direct_;
  AdmitCallback admit_;
  State state_ = State::kAwaitingClientFlags;
  uint32_t client_flags_ = 0;
  nbd::Option option_{};
  bool has_structured_replies_ = false;
  Contexts contexts_;
  std::string requested_disk_name_;
  std::shared_ptr<Disk> disk_;
};

}  // namespace petal
