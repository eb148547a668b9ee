#include "gateway/nbd/nbd_negotiation.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "gateway/connected_client.h"

namespace petal {
namespace {

using nbd::BigEndian;
using nbd::Option;
using nbd::OptionReply;

constexpr std::array<uint8_t, 124> kExportNamePadding{};
constexpr std::string_view kMalformedOption = "the option's data does not match its length";
constexpr std::string_view kTlsRequired =
    "this gateway requires TLS: use nbds:// with an nbd-client credential";

// Reads the fields of an option. After the end it returns empty values and becomes invalid.
class FieldReader {
 public:
  explicit FieldReader(ByteSpan data) : data_(data) {}

  ByteSpan ReadBytes(size_t length) {
    is_valid_ = is_valid_ && length <= data_.size();
    const ByteSpan bytes = data_.first(is_valid_ ? length : 0);
    data_ = data_.subspan(bytes.size());
    return bytes;
  }

  template <typename T>
  T ReadInteger() {
    const ByteSpan bytes = ReadBytes(sizeof(T));
    return is_valid_ ? T{LoadStruct<BigEndian<T>>(bytes)} : T{};
  }

  std::string_view ReadString() { return AsStringView(ReadBytes(ReadInteger<uint32_t>())); }

  bool IsValid() const { return is_valid_; }
  bool IsAtValidEnd() const { return is_valid_ && data_.empty(); }

 private:
  ByteSpan data_;
  bool is_valid_ = true;
};

// The result is short and printable, whatever `name` holds.
std::string DescribeUnknownExport(std::string_view name) {
  constexpr size_t kMaxQuotedBytes = 128;
  return fmt::format(
      "no disk '{}' is attached at this address: use the URI that 'petal disk attach' prints",
      absl::CHexEscape(std::string(name.substr(0, kMaxQuotedBytes))));
}

}  // namespace

NbdNegotiation::NbdNegotiation(Stream& stream, DiskDirectory& directory, const NbdLimits& limits,
                               bool requires_tls, AdmitCallback admit)
    : stream_(&stream),
      directory_(directory),
      limits_(limits),
      requires_tls_(requires_tls),
      is_direct_(limits.allows_multi_conn ||
                 (stream.GetSocket() != nullptr && IsDirectNbdClient(*stream.GetSocket()))),
      admit_(std::move(admit)) {}

void NbdNegotiation::WriteGreeting() { stream_->Write(GetStructBytes(nbd::Greeting())); }

NbdNegotiation::Handover NbdNegotiation::CreateHandover(ByteSpan input) const {
  return {requested_disk_name_, client_flags_, has_structured_replies_, contexts_,
          std::string(AsStringView(input))};
}

void NbdNegotiation::ContinueAfterHandover(const Handover& handover) {
  client_flags_ = handover.client_flags;
  has_structured_replies_ = handover.has_structured_replies;
  contexts_ = handover.contexts;
  state_ = State::kAwaitingOption;
}

void NbdNegotiation::ContinueOverTls(Stream& stream) {
  stream_ = &stream;
  has_tls_ = true;
  state_ = State::kAwaitingOption;
}

nbd::Features NbdNegotiation::GetFeatures() const {
  const Contexts contexts = contexts_.disk_name == requested_disk_name_ ? contexts_ : Contexts();
  return {has_structured_replies_, contexts.has_allocation, disk_->GetSize(), contexts.bitmap_layer,
          is_direct_};
}

size_t NbdNegotiation::Consume(ByteSpan data) {
  if (state_ == State::kChangingThread || state_ == State::kAwaitingOwnership)
    state_ = State::kAwaitingOption;
  size_t total = state_ == State::kAwaitingClientFlags ? ConsumeClientFlags(data) : 0;
  while (state_ == State::kAwaitingOption) {
    const size_t length = ConsumeOption(data.subspan(total));
    if (length == 0) break;
    total += length;
  }
  return total;
}

size_t NbdNegotiation::ConsumeClientFlags(ByteSpan data) {
  if (data.size() < sizeof(client_flags_)) return 0;
  client_flags_ = LoadStruct<BigEndian<uint32_t>>(data);
  state_ = State::kAwaitingOption;
  if ((client_flags_ & ~uint32_t{nbd::Greeting().flags}) != 0) {
    Fail(fmt::format("unknown client flags {:#x}", client_flags_));
  }
  return sizeof(client_flags_);
}

size_t NbdNegotiation::ConsumeOption(ByteSpan data) {
  if (data.size() < sizeof(nbd::OptionHeader)) return 0;
  const auto header = LoadStruct<nbd::OptionHeader>(data);
  option_ = header.option;
  if (header.magic != nbd::kOptionMagic) {
    Fail("invalid option magic number");
  } else if (stream_->GetQueuedBytes() > limits_.max_negotiation_output_bytes) {
    Fail("the client sends options without reading the replies");
  } else if (header.length > limits_.max_option_bytes) {
    if (option_ != Option::kExportName) {
      ReplyError(OptionReply::kErrorTooBig,
                 fmt::format("an option may have at most {} bytes", limits_.max_option_bytes));
    }
    state_ = State::kEnded;
  } else if (data.size() >= sizeof(header) + header.length) {
    const ByteSpan payload = data.subspan(sizeof(header), header.length);
    if (NamesDiskOfOtherThread(payload)) {
      state_ = State::kChangingThread;
      return 0;
    }
    if (NeedsOwnership()) {
      state_ = State::kAwaitingOwnership;
      return 0;
    }
    HandleOption(payload);
    return sizeof(header) + header.length;
  }
  return 0;
}

bool NbdNegotiation::NamesDiskOfOtherThread(ByteSpan payload) {
  if (option_ == Option::kExportName) {
    requested_disk_name_ = AsStringView(payload);
  } else if (option_ == Option::kInfo || option_ == Option::kGo ||
             option_ == Option::kListMetaContext || option_ == Option::kSetMetaContext) {
    requested_disk_name_ = FieldReader(payload).ReadString();
  } else {
    return false;
  }
  return directory_.IsOnOtherThread(requested_disk_name_);
}

bool NbdNegotiation::NeedsOwnership() {
  if (!awaits_ownership_ || (requires_tls_ && !has_tls_) ||
      (option_ != Option::kGo && option_ != Option::kExportName))
    return false;
  const std::shared_ptr<Disk> disk = directory_.FindDisk(requested_disk_name_);
  return disk != nullptr && !disk->RequestExclusiveAccess();
}

void NbdNegotiation::HandleOption(ByteSpan payload) {
  if (requires_tls_ && !has_tls_ && option_ != Option::kStartTls && option_ != Option::kAbort) {
    // NBD_OPT_EXPORT_NAME has no error reply.
    if (option_ == Option::kExportName) return Fail(kTlsRequired);
    return ReplyError(OptionReply::kErrorTlsRequired, kTlsRequired);
  }
  switch (option_) {
    case Option::kStartTls:
      return HandleStartTls(payload);
    case Option::kExportName:
      return HandleExportName(AsStringView(payload));
    case Option::kAbort:
      state_ = State::kEnded;
      return Reply(OptionReply::kAck);
    case Option::kList:
      if (!payload.empty()) return ReplyError(OptionReply::kErrorInvalid, kMalformedOption);
      return HandleList();
    case Option::kInfo:
    case Option::kGo:
      return HandleInfoOrGo(payload);
    case Option::kStructuredReply:
      if (!payload.empty()) return ReplyError(OptionReply::kErrorInvalid, kMalformedOption);
      has_structured_replies_ = true;
      return Reply(OptionReply::kAck);
    case Option::kListMetaContext:
    case Option::kSetMetaContext:
      return HandleMetaContext(payload);
  }
  ReplyError(OptionReply::kErrorUnsupported,
             fmt::format("option {} is not supported", static_cast<uint32_t>(option_)));
}

void NbdNegotiation::HandleExportName(std::string_view name) {
  disk_ = directory_.FindDisk(std::string(name));
  if (disk_ == nullptr) return Fail(DescribeUnknownExport(name));
  if (!admit_(*disk_))
    return Fail(fmt::format("disk {} has too many connections", disk_->GetName()));
  stream_->Write(GetStructBytes(DescribeExport(*disk_)));
  if ((client_flags_ & nbd::kFlagNoZeroes) == 0) stream_->Write(kExportNamePadding);
  state_ = State::kSucceeded;
}

void NbdNegotiation::HandleStartTls(ByteSpan payload) {
  if (!requires_tls_) return ReplyError(OptionReply::kErrorUnsupported, "this address has no TLS");
  if (has_tls_) return ReplyError(OptionReply::kErrorInvalid, "TLS is already in use");
  if (!payload.empty()) return ReplyError(OptionReply::kErrorInvalid, kMalformedOption);
  Reply(OptionReply::kAck);
  state_ = State::kStartingTls;
}

void NbdNegotiation::HandleList() {
  for (const std::string& name : directory_.ListDisks()) {
    Reply(OptionReply::kServer, GetStructBytes(BigEndian<uint32_t>(name.size())), AsBytes(name));
  }
  Reply(OptionReply::kAck);
}

void NbdNegotiation::HandleInfoOrGo(ByteSpan payload) {
  FieldReader reader(payload);
  const std::string_view name = reader.ReadString();
  // Every client gets the same information, whichever it requests.
  reader.ReadBytes(reader.ReadInteger<uint16_t>() * sizeof(nbd::InfoType));
  if (!reader.IsAtValidEnd()) return ReplyError(OptionReply::kErrorInvalid, kMalformedOption);
  const std::shared_ptr<Disk> disk = directory_.FindDisk(std::string(name));
  if (disk == nullptr) return ReplyError(OptionReply::kErrorUnknown, DescribeUnknownExport(name));
  if (option_ == Option::kGo) {
    if (!admit_(*disk)) {
      return ReplyError(OptionReply::kErrorPolicy,
                        fmt::format("disk {} has its limit of {} connections: close one of them",
                                    disk->GetName(), limits_.max_connections_per_disk));
    }
    disk_ = disk;
    state_ = State::kSucceeded;
  }
  Reply(OptionReply::kInfo, GetStructBytes(BigEndian(nbd::InfoType::kExport)),
        GetStructBytes(DescribeExport(*disk)));
  Reply(OptionReply::kInfo, GetStructBytes(BigEndian(nbd::InfoType::kBlockSize)),
        GetStructBytes(nbd::BlockSizeInfo{1, kBlockSize, Disk::kMaxTransferBytes}));
  Reply(OptionReply::kAck);
}

void NbdNegotiation::HandleMetaContext(ByteSpan payload) {
  const bool is_list = option_ == Option::kListMetaContext;
  if (!is_list) {
    contexts_ = {};
    if (!has_structured_replies_) {
      return ReplyError(OptionReply::kErrorInvalid, "negotiate structured replies first");
    }
  }
  FieldReader reader(payload);
  const std::string_view name = reader.ReadString();
  const auto query_count = reader.ReadInteger<uint32_t>();
  std::set<std::string_view> queries;
  if (is_list && query_count == 0) queries = {"base:", "qemu:"};
  for (uint32_t index = 0; index < query_count && reader.IsValid(); ++index)
    queries.insert(reader.ReadString());
  if (!reader.IsAtValidEnd()) return ReplyError(OptionReply::kErrorInvalid, kMalformedOption);
  if (!is_list) contexts_ = {std::string(name), queries.contains(nbd::kAllocationContext)};
  if (queries.contains(nbd::kAllocationContext) || (is_list && queries.contains("base:"))) {
    const BigEndian<uint32_t> context_id = is_list ? 0 : nbd::kAllocationContextId;
    Reply(OptionReply::kMetaContext, GetStructBytes(context_id), AsBytes(nbd::kAllocationContext));
  }
  // An unknown export is left for NBD_OPT_GO to report: clients show that option's message.
  const std::shared_ptr<Disk> disk = directory_.FindDisk(std::string(name));
  if (disk != nullptr && disk->IsReadOnly()) MatchBitmapContexts(*disk, queries);
  Reply(OptionReply::kAck);
}

// A connection can select one bitmap.
void NbdNegotiation::MatchBitmapContexts(const Disk& disk,
                                         const std::set<std::string_view>& queries) {
  const bool is_list = option_ == Option::kListMetaContext;
  const bool lists_all =
      is_list && (queries.contains("qemu:") || queries.contains(nbd::kBitmapContextPrefix));
  for (const auto& [snapshot, layer] : disk.ListEarlierSnapshots()) {
    const std::string context = std::string(nbd::kBitmapContextPrefix) + snapshot;
    if (!lists_all && !queries.contains(context)) continue;
    const BigEndian<uint32_t> context_id = is_list ? 0 : nbd::kBitmapContextId;
    Reply(OptionReply::kMetaContext, GetStructBytes(context_id), AsBytes(context));
    if (is_list) continue;
    contexts_.bitmap_layer = layer;
    return;
  }
}

nbd::ExportInfo NbdNegotiation::DescribeExport(const Disk& disk) const {
  constexpr uint16_t kCommonFlags =
      nbd::kFlagHasFlags | nbd::kFlagSendFlush | nbd::kFlagSendFua | nbd::kFlagSendCache;
  constexpr uint16_t kWritableFlags =
      nbd::kFlagSendTrim | nbd::kFlagSendWriteZeroes | nbd::kFlagSendFastZero;
  uint16_t flags = kCommonFlags | (disk.IsReadOnly() ? nbd::kFlagReadOnly : kWritableFlags);
  if (disk.IsReadOnly() || limits_.allows_multi_conn) flags |= nbd::kFlagCanMultiConn;
  if (has_structured_replies_) flags |= nbd::kFlagSendDontFragment;
  return {disk.GetSize(), flags};
}

void NbdNegotiation::Reply(OptionReply type, ByteSpan prefix, ByteSpan suffix) {
  const nbd::OptionReplyHeader header{
      .option = option_, .type = type, .length = prefix.size() + suffix.size()};
  stream_->Write(GetStructBytes(header));
  stream_->Write(prefix);
  stream_->Write(suffix);
}

void NbdNegotiation::ReplyError(OptionReply type, std::string_view message) {
  Reply(type, AsBytes(message));
}

void NbdNegotiation::Fail(std::string_view reason) {
  spdlog::warn("closing an NBD connection: {}", reason);
  state_ = State::kFailed;
}

}  // namespace petal
