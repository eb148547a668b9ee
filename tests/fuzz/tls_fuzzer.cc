// The input is the steps of an authenticated client after its handshake: records with any content,
// bytes that are no record, and key updates, between the server's own writes and pauses.

#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz/driver.h"
#include "runtime/tls/tls_stream.h"
#include "simulation/environment/simulated_network.h"
#include "simulation/environment/simulated_process.h"

namespace petal::fuzz {
namespace {

constexpr uint64_t kKeyUpdateBytes = 20 * kKiB;
constexpr size_t kMaxStepCount = 64;

enum class Step { kData, kRecord, kRawBytes, kKeyUpdate, kServerWrite, kPause, kMaxValue = kPause };

bool IsKeyUpdate(RecordType type, const std::string& content) {
  return type == RecordType::kHandshake && content.size() == 5 &&
         content.starts_with(std::string_view("\x18\0\0\1", 4)) && (content[4] & ~1) == 0;
}

struct Server final : StreamHandler {
  // It leaves a remainder, as a parser of messages does.
  size_t OnData(ByteSpan data) override {
    received.resize(consumed_size);
    received.append(AsStringView(data));
    consumed_size += data.size() / 2;
    return data.size() / 2;
  }
  void OnClosed(const Status&) override { PETAL_CHECK(!std::exchange(is_closed, true)); }

  std::unique_ptr<Stream> stream;
  std::string received;
  size_t consumed_size = 0;
  bool is_closed = false;
};

class Client final : StreamHandler {
 public:
  Client(const TlsContext& context, std::unique_ptr<Stream> stream)
      : stream_(std::move(stream)), handshake_(context, TlsSide::kClient, *stream_) {
    stream_->SetHandler(this);
  }

  bool IsEstablished() const { return sender_.has_value(); }
  // Whether all that it has sent is valid.
  bool IsValid() const { return is_valid_; }
  // The application data before the first invalid byte.
  const std::string& GetSent() const { return sent_; }
  const std::string& GetReceived() const { return received_; }

  void SendRawBytes(const std::string& bytes) {
    is_valid_ = is_valid_ && bytes.empty();
    stream_->Write(AsBytes(bytes));
  }

  // A `type` of 0 is padding, so the last other byte of `content` is then the type.
  void SendRecord(RecordType type, std::string content) {
    std::vector<uint8_t> record(content.size() + RecordCipher::kOverheadBytes);
    std::ranges::copy(content, &record[RecordCipher::kHeaderBytes]);
    sender_.value().Encrypt(type, record);
    stream_->Write(record);
    if (content.size() > RecordCipher::kMaxContentBytes) is_valid_ = false;
    for (; type == RecordType{0} && !content.empty(); content.pop_back()) {
      type = static_cast<RecordType>(content.back());
    }
    if (IsKeyUpdate(type, content)) return sender_.value().UpdateKey();
    is_valid_ = is_valid_ && type == RecordType::kApplicationData;
    if (is_valid_) sent_ += content;
  }

 private:
  size_t OnData(ByteSpan data) override {
    ByteSpan input = data;
    if (!receiver_) {
      const TlsHandshake::Result* result = handshake_.Continue(input).value();
      if (result == nullptr) return data.size() - input.size();
      sender_.emplace(result->send_secret);
      receiver_.emplace(result->receive_secret);
    }
    while (input.size() >= RecordCipher::kHeaderBytes) {
      std::vector<uint8_t> plaintext(RecordCipher::ParseRecordSize(input).value());
      if (input.size() < plaintext.size()) break;
      const auto content = receiver_->Decrypt(input.first(plaintext.size()), plaintext).value();
      if (content.type == RecordType::kHandshake) receiver_->UpdateKey();
      if (content.type == RecordType::kApplicationData) received_ += AsStringView(content.data);
      input = input.subspan(plaintext.size());
    }
    return data.size() - input.size();
  }
  void OnClosed(const Status&) override {}

  std::unique_ptr<Stream> stream_;
  TlsHandshake handshake_;
  std::optional<RecordCipher> sender_;
  std::optional<RecordCipher> receiver_;
  bool is_valid_ = true;
  std::string sent_;
  std::string received_;
};

// Short inputs also reach the limit of a record's size.
std::string ConsumeContent(FuzzedDataProvider& provider) {
  const size_t filler_size =
      provider.ConsumeBool() ? 0 : provider.ConsumeIntegralInRange<size_t>(0, 17 * kKiB);
  return std::string(filler_size, 'f') + provider.ConsumeRandomLengthString(32);
}

}  // namespace

std::vector<std::string> GenerateSeeds() { return GenerateRandomSeeds(32, 256); }

void RunInput(ByteSpan input) {
  static const auto context =
      *TlsContext::Create(*Credential::CreateAuthority().Issue("storage", "node"), kKeyUpdateBytes);
  FuzzedDataProvider provider(input.data(), input.size());
  Simulation simulation(provider.ConsumeIntegral<uint8_t>());
  SimulatedProcess process(simulation, "node");
  BufferPool pool(0);
  Server server;
  const auto listener =
      *process.GetNetwork().Listen("node:1", [&](std::unique_ptr<Stream> transport) {
        server.stream = std::make_unique<TlsStream>(process, pool, *context, TlsSide::kServer,
                                                    std::move(transport));
        server.stream->SetHandler(&server);
      });
  Client client(*context, process.GetNetwork().Connect("node:1"));
  PETAL_CHECK(simulation.RunUntil([&] { return client.IsEstablished(); }, 1s));

  std::string written;
  for (size_t count = 0; count < kMaxStepCount && provider.remaining_bytes() != 0; ++count) {
    const Step step = provider.ConsumeEnum<Step>();
    const auto value = provider.ConsumeIntegral<uint8_t>();
    if (step == Step::kPause) {
      server.stream->SetReadingPaused(value % 2 == 0);
      simulation.RunFor(value * 10us);
    } else if (step == Step::kKeyUpdate) {
      client.SendRecord(RecordType::kHandshake, {24, 0, 0, 1, static_cast<char>(value % 3)});
    } else if (step == Step::kRawBytes) {
      client.SendRawBytes(provider.ConsumeRandomLengthString(32));
    } else if (const std::string content = ConsumeContent(provider); step == Step::kServerWrite) {
      written += content;
      server.stream->Write(AsBytes(content));
    } else {
      client.SendRecord(step == Step::kData ? RecordType::kApplicationData : RecordType{value},
                        content);
    }
  }
  // Completes any record that invalid bytes have begun.
  if (!client.IsValid()) client.SendRawBytes(std::string(17 * kKiB, 'x'));
  server.stream->SetReadingPaused(false);
  simulation.RunFor(10s);
  PETAL_CHECK(server.received == client.GetSent());
  PETAL_CHECK(server.is_closed != client.IsValid());
  PETAL_CHECK(client.IsValid() ? written == client.GetReceived()
                               : written.starts_with(client.GetReceived()));
}

}  // namespace petal::fuzz
