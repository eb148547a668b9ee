#include "loadgen/nbd_disk.h"

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <optional>
#include <utility>

#include "loadgen/nbd_connection.h"
#include "runtime/future.h"

namespace petal::bench {
namespace {

// Short, so that a stall measures the server's outage and not the client's backoff.
constexpr Duration kMinReconnectDelay = 5ms;
constexpr Duration kMaxReconnectDelay = 100ms;

class NbdDisk final : public Disk, private NbdConnection::Handler {
 public:
  NbdDisk(EventLoop& loop, Network& network, NbdUri uri, StatusCallback on_opened)
      : loop_(loop),
        network_(network),
        uri_(std::move(uri)),
        on_opened_(std::move(on_opened)),
        reconnect_timer_(loop) {
    Connect();
  }

  const std::string& GetName() const override {
    return uri_.export_name.empty() ? uri_.address : uri_.export_name;
  }
  uint64_t GetSize() const override { return export_.size; }
  bool IsReadOnly() const override { return export_.is_read_only; }

  void Read(uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) override {
    Submit({NbdCommand::kRead, offset, buffer.size(), buffer, {}, std::move(on_done)});
  }
  void Write(uint64_t offset, ByteSpan data, StatusCallback on_done, Requester*) override {
    Submit({NbdCommand::kWrite, offset, data.size(), {}, data, std::move(on_done)});
  }
  void WriteZeroes(uint64_t offset, uint64_t length, StatusCallback on_done, Requester*) override {
    Submit({NbdCommand::kWriteZeroes, offset, length, {}, {}, std::move(on_done)});
  }
  void WriteAllocatedZeroes(uint64_t /*offset*/, uint64_t /*length*/, StatusCallback on_done,
                            Requester*) override {
    loop_.StartTimer(0s, [on_done = std::move(on_done)]() mutable {
      on_done(absl::UnimplementedError("this NBD client does not send NBD_CMD_FLAG_NO_HOLE"));
    });
  }
  void GetExtents(uint64_t /*offset*/, uint64_t length, ExtentsCallback on_done) override {
    loop_.StartTimer(0s, [length, on_done = std::move(on_done)]() mutable {
      on_done(std::vector<DiskExtent>{{length, true}});
    });
  }

 private:
  struct Request {
    NbdCommand command;
    uint64_t offset;
    uint64_t length;
    MutableByteSpan reply_buffer;
    ByteSpan payload;
    StatusCallback on_done;
  };

  void Connect() {
    connection_.emplace(network_, uri_, static_cast<NbdConnection::Handler&>(*this));
  }

  void Submit(Request request) {
    PETAL_CHECK(request.length <= std::numeric_limits<uint32_t>::max());
    const auto entry = requests_.emplace_hint(requests_.end(), next_cookie_++, std::move(request));
    Send(entry->first, entry->second);
  }

  void Send(uint64_t cookie, const Request& request) {
    if (!connection_.has_value() || !connection_->IsNegotiated()) return;
    connection_->SendRequest(request.command, cookie, request.offset, request.length,
                             request.payload);
  }

  void OnNegotiated(const NbdExport& nbd_export) override {
    export_ = nbd_export;
    reconnect_delay_ = kMinReconnectDelay;
    for (const auto& [cookie, request] : requests_) Send(cookie, request);
    if (on_opened_ != nullptr) std::exchange(on_opened_, nullptr)(absl::OkStatus());
  }

  std::optional<MutableByteSpan> FindReplyBuffer(uint64_t cookie) override {
    const auto entry = requests_.find(cookie);
    if (entry == requests_.end()) return std::nullopt;
    return entry->second.reply_buffer;
  }

  void OnReply(uint64_t cookie, const Status& status) override {
    requests_.extract(cookie).mapped().on_done(status);
  }

  void OnDisconnected(const Status& status) override {
    connection_.reset();
    if (on_opened_ != nullptr) return std::exchange(on_opened_, nullptr)(status);
    reconnect_timer_.Start(reconnect_delay_, [this] { Connect(); });
    reconnect_delay_ = std::min(2 * reconnect_delay_, kMaxReconnectDelay);
    if (!absl::IsInternal(status)) return;
    // A resend would hide the server's protocol violation.
    for (auto& [cookie, request] : std::exchange(requests_, {})) request.on_done(status);
  }

  EventLoop& loop_;
  Network& network_;
  const NbdUri uri_;
  // Null once the first connection attempt has ended.
  StatusCallback on_opened_;
  NbdExport export_;
  // The unanswered requests by cookie, which is their order of submission.
  absl::btree_map<uint64_t, Request> requests_;
  uint64_t next_cookie_ = 0;
  std::optional<NbdConnection> connection_;
  Duration reconnect_delay_ = kMinReconnectDelay;
  Timer reconnect_timer_;
};

}  // namespace

Task<StatusOr<std::unique_ptr<Disk>>> OpenNbdDisk(EventLoop& loop, Network& network,
                                                  std::string uri, Duration timeout) {
  PETAL_CO_ASSIGN_OR_RETURN(NbdUri parsed_uri, ParseNbdUri(uri));
  Future<Status> opened(loop);
  opened.SetAfter(timeout, absl::DeadlineExceededError("no answer within --timeout"));
  std::unique_ptr<Disk> disk =
      std::make_unique<NbdDisk>(loop, network, std::move(parsed_uri), opened.GetSetter());
  const Status status = co_await opened;
  if (status.ok()) co_return disk;
  co_return Status(status.code(), fmt::format("cannot open {}: {}", uri, GetMessage(status)));
}

}  // namespace petal::bench
