// Measures the CPU time and memory that TLS adds to a connection, and the cost of a view signature.
// Both ends of every connection run on one thread, over a unix socket, so a figure covers both.

#include <fmt/format.h>
#include <malloc.h>
#include <unistd.h>

#include <ctime>
#include <deque>
#include <filesystem>

#include "protocol/conversions.h"
#include "protocol/view_signer.h"
#include "runtime/tls/tls_network.h"

namespace petal {
namespace {

constexpr size_t kHeaderBytes = 80;
constexpr size_t kConnectionCount = 1000;
constexpr size_t kOperationCount = 200'000;

double GetCpuMicroseconds() { return static_cast<double>(std::clock()) * 1e6 / CLOCKS_PER_SEC; }

// Runs `on_message` for every `input_size` bytes that it receives.
struct Endpoint final : StreamHandler {
  Endpoint(std::unique_ptr<Stream> new_stream, size_t new_input_size,
           std::function<void(Stream&)> new_on_message)
      : stream(std::move(new_stream)),
        input_size(new_input_size),
        on_message(std::move(new_on_message)) {
    stream->SetHandler(this);
  }

  size_t OnData(ByteSpan data) override {
    for (size_t count = data.size() / input_size; count > 0; --count) on_message(*stream);
    return data.size() - data.size() % input_size;
  }
  void OnClosed(const Status& status) override { PETAL_CHECK(status.ok()); }

  std::unique_ptr<Stream> stream;
  size_t input_size;
  std::function<void(Stream&)> on_message;
};

struct Cost {
  double cpu_microseconds = 0;
  double heap_bytes = 0;
};

// Returns the cost of one of `operation_count` exchanges of a 4 KiB request and a short reply.
Cost MeasureExchange(UringLoop& loop, Network& network, size_t connection_count, size_t depth,
                     size_t operation_count) {
  const std::string address = fmt::format(
      "unix:{}/petal-tls-cost-{}", std::filesystem::temp_directory_path().string(), getpid());
  const std::string request(kHeaderBytes + kBlockSize, 'x');
  size_t sent_count = 0;
  size_t done_count = 0;
  const auto send_request = [&](Stream& stream) {
    if (sent_count++ < operation_count) stream.Write(AsBytes(request));
  };
  const auto send_reply = [&](Stream& stream) {
    stream.Write(AsBytes(request).first(kHeaderBytes));
  };
  std::deque<Endpoint> endpoints;
  const auto listener = network.Listen(address, [&](std::unique_ptr<Stream> stream) {
    endpoints.emplace_back(std::move(stream), request.size(), send_reply);
  });
  PETAL_CHECK(listener.ok());

  const auto start_heap_bytes = static_cast<double>(mallinfo2().uordblks);
  const double start_time = GetCpuMicroseconds();
  for (size_t index = 0; index < connection_count; ++index) {
    const Endpoint& client =
        endpoints.emplace_back(network.Connect(address), kHeaderBytes, [&](Stream& stream) {
          if (++done_count == operation_count) loop.Stop();
          send_request(stream);
        });
    for (size_t count = 0; count < depth; ++count) send_request(*client.stream);
  }
  loop.Run();
  const auto count = static_cast<double>(operation_count);
  return {(GetCpuMicroseconds() - start_time) / count,
          (static_cast<double>(mallinfo2().uordblks) - start_heap_bytes) / count};
}

double MeasureSignature(EventLoop& loop) {
  ViewSigner signer;
  signer.SetKey(ViewSigner::GenerateKey(loop));
  pb::SegmentView view = Encode(SegmentView{.config = {.epoch = 100'000, .replicas = {{1}, {2}}},
                                            .addresses = {"10.0.3.17:7410", "10.0.4.18:7410"},
                                            .owner = "compute-42"});
  const double start_time = GetCpuMicroseconds();
  for (size_t count = 0; count < kOperationCount; ++count) view = signer.Sign(std::move(view));
  return (GetCpuMicroseconds() - start_time) / kOperationCount;
}

void PrintCosts() {
  const std::unique_ptr<UringLoop> loop = UringLoop::Create().value();
  TlsNetwork network(
      *loop, TlsContext::Create(*Credential::CreateAuthority().Issue("storage", "s")).value());
  for (const size_t depth : {1, 4, 32}) {
    const Cost plain = MeasureExchange(*loop, network.GetTransport(), 1, depth, kOperationCount);
    const Cost tls = MeasureExchange(*loop, network, 1, depth, kOperationCount);
    fmt::print("4 KiB exchange at depth {}: {:.2f} us plain, {:.2f} us with TLS\n", depth,
               plain.cpu_microseconds, tls.cpu_microseconds);
  }
  // The first run fills the loop's buffer pool.
  MeasureExchange(*loop, network.GetTransport(), kConnectionCount, 1, kConnectionCount);
  const Cost plain =
      MeasureExchange(*loop, network.GetTransport(), kConnectionCount, 1, kConnectionCount);
  const Cost tls = MeasureExchange(*loop, network, kConnectionCount, 1, kConnectionCount);
  fmt::print("new connection: {:.0f} us plain, {:.0f} us with TLS\n", plain.cpu_microseconds,
             tls.cpu_microseconds);
  fmt::print("idle connection: {:.0f} bytes plain, {:.0f} bytes with TLS\n", plain.heap_bytes,
             tls.heap_bytes);
  fmt::print("view signature: {:.2f} us\n", MeasureSignature(*loop));
}

}  // namespace
}  // namespace petal

int main() { petal::PrintCosts(); }
