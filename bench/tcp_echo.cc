// The control for runs on many machines: the message sizes, arrival process and fan-out of
// `petal bench --rate` over plain TCP and epoll, without TLS, storage or petal's event loop. A read
// is one exchange with a long reply. A write is one exchange with a long request for each copy.

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <random>
#include <unordered_map>

#include "base/bytes.h"
#include "base/check.h"
#include "loadgen/random.h"
#include "loadgen/report.h"
#include "protocol/io_messages.h"

namespace petal::bench {
namespace {

// A frame header and the TLS record overhead come to about 32 bytes.
constexpr uint32_t kShortMessageBytes = sizeof(IoRequest) + 32;
constexpr uint32_t kLongMessageBytes = kShortMessageBytes + kBlockSize;
constexpr Duration kWarmup = 3s;
constexpr Duration kDrainTimeout = 10s;

struct Header {
  uint64_t operation_id;
  uint32_t byte_count;
  uint32_t reply_byte_count;
};

struct Connection {
  int descriptor = -1;
  std::string input;
  std::string output;
  bool is_blocked = false;
};

// The report's timestamps are Unix times, so this program uses no other clock.
Time GetTime() { return Time(std::chrono::system_clock::now().time_since_epoch()); }

void CheckResult(int result, const char* operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
}

sockaddr_in ParseAddress(const std::string& text) {
  const size_t colon = text.find(':');
  sockaddr_in address{.sin_family = AF_INET};
  if (colon == std::string::npos ||
      inet_pton(AF_INET, text.substr(0, colon).c_str(), &address.sin_addr) != 1) {
    throw std::invalid_argument(fmt::format("expected IPV4:PORT, found '{}'", text));
  }
  address.sin_port = htons(std::stoi(text.substr(colon + 1)));
  return address;
}

class Poller {
 public:
  Connection& AddSocket(int descriptor) {
    const int enabled = 1;
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
    Connection& connection = connections_.emplace_back(Connection{.descriptor = descriptor});
    SetEvents(EPOLL_CTL_ADD, connection);
    return connection;
  }

  // The next call of Poll sends the message.
  void QueueMessage(Connection& connection, const Header& header) {
    if (connection.output.empty()) unsent_.push_back(&connection);
    connection.output += AsStringView(GetStructBytes(header));
    connection.output.append(header.byte_count - sizeof(header), '\0');
  }

  // Calls `on_readable(Connection&)` for each socket with an event before `timeout` expires.
  void Poll(Duration timeout, const auto& on_readable) {
    for (Connection* connection : std::exchange(unsent_, {})) SendOutput(*connection);
    const int64_t nanoseconds = std::max<int64_t>(timeout.count(), 0);
    const timespec limit{nanoseconds / std::nano::den, nanoseconds % std::nano::den};
    std::array<epoll_event, 256> events{};
    const int count = epoll_pwait2(epoll_, events.data(), events.size(), &limit, nullptr);
    for (int index = 0; index < count; ++index) {
      auto& connection = *static_cast<Connection*>(events[index].data.ptr);
      if ((events[index].events & EPOLLOUT) != 0) SendOutput(connection);
      if (events[index].events != EPOLLOUT) on_readable(connection);
    }
  }

  // Calls `on_message(const Header&)` for each whole message. Closes the socket after an error.
  void ReceiveMessages(Connection& connection, const auto& on_message) {
    const ssize_t length =
        recv(connection.descriptor, buffer_.data(), buffer_.size(), MSG_DONTWAIT);
    if (length == 0 || (length < 0 && errno != EAGAIN)) {
      close(std::exchange(connection.descriptor, -1));
    }
    connection.input.append(buffer_.data(), std::max<ssize_t>(length, 0));
    while (connection.input.size() >= sizeof(Header)) {
      const auto header = LoadStruct<Header>(AsBytes(connection.input));
      PETAL_CHECK(header.byte_count >= sizeof(Header));
      if (connection.input.size() < header.byte_count) return;
      connection.input.erase(0, header.byte_count);
      on_message(header);
    }
  }

 private:
  void SetEvents(int operation, Connection& connection) const {
    epoll_event event{connection.is_blocked ? EPOLLIN | EPOLLOUT : EPOLLIN, {.ptr = &connection}};
    epoll_ctl(epoll_, operation, connection.descriptor, &event);
  }

  void SendOutput(Connection& connection) const {
    const ssize_t length = send(connection.descriptor, connection.output.data(),
                                connection.output.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    connection.output.erase(0, std::max<ssize_t>(length, 0));
    if (connection.is_blocked == !connection.output.empty()) return;
    connection.is_blocked = !connection.is_blocked;
    SetEvents(EPOLL_CTL_MOD, connection);
  }

  int epoll_ = epoll_create1(0);
  std::deque<Connection> connections_;
  std::vector<Connection*> unsent_;
  std::array<char, 64 * kKiB> buffer_{};
};

[[noreturn]] void ServeRequests(const std::string& listen_address) {
  const sockaddr_in address = ParseAddress(listen_address);
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int enabled = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  CheckResult(bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof(address)), "bind");
  CheckResult(listen(listener, SOMAXCONN), "listen");
  Poller poller;
  poller.AddSocket(listener);
  while (true) {
    poller.Poll(1h, [&](Connection& connection) {
      if (connection.descriptor == listener) {
        poller.AddSocket(accept(listener, nullptr, nullptr));
        return;
      }
      poller.ReceiveMessages(connection, [&](const Header& request) {
        const uint32_t length = std::clamp(request.reply_byte_count, kShortMessageBytes, 1U << 16);
        poller.QueueMessage(connection, {request.operation_id, length, 0});
      });
    });
  }
}

class EchoClient {
 public:
  EchoClient(const BenchOptions& options, const std::vector<std::string>& servers,
             uint32_t connection_count, int copy_count)
      : options_(options), copy_count_(copy_count), random_(options.seed) {
    const size_t first_index = random_() % servers.size();
    for (uint32_t index = 0; index < connection_count; ++index) {
      const sockaddr_in address = ParseAddress(servers[(first_index + index) % servers.size()]);
      const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
      if (connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) < 0 &&
          errno != EINPROGRESS) {
        CheckResult(-1, "connect");
      }
      connections_.push_back(&poller_.AddSocket(descriptor));
    }
  }

  Measurements RunLoad() {
    const Time start = (options_.start_at == 0s ? GetTime() : Time(options_.start_at)) + kWarmup;
    const Schedule& schedule =
        result_.schedule = {start - kWarmup, start, start + options_.duration};
    result_.timeline.resize(schedule.GetPeriodIndex(schedule.end - 1ns, options_.interval) + 1);
    Time due_time = schedule.warmup_start;
    for (Time now = GetTime(); now < schedule.end + (operations_.empty() ? 0s : kDrainTimeout);
         now = GetTime()) {
      while (due_time <= now && due_time < schedule.end) {
        if (schedule.IsMeasured(due_time)) result_.scheduling_lag.Record(now - due_time);
        SendOperation(due_time);
        due_time += DrawArrivalGap(GetOfferedRate(options_, due_time - start), random_);
      }
      poller_.Poll(due_time < schedule.end ? due_time - now : 10ms, [this](Connection& connection) {
        poller_.ReceiveMessages(connection, [this](const Header& reply) { HandleReply(reply); });
      });
    }
    result_.failures.unanswered_count = operations_.size();
    if (!operations_.empty()) result_.failures.AddMessage("some requests were not answered");
    return result_;
  }

 private:
  struct PendingOperation {
    Time due_time;
    bool is_read;
    int reply_count;
  };

  void SendOperation(Time due_time) {
    const bool is_read = random_.DrawFraction() < options_.workload.read_fraction;
    const int request_count = is_read ? 1 : copy_count_;
    operations_[++last_operation_id_] = {due_time, is_read, request_count};
    for (int index = 0; index < request_count; ++index) {
      poller_.QueueMessage(*connections_[random_.DrawBelow(connections_.size())],
                           {last_operation_id_, is_read ? kShortMessageBytes : kLongMessageBytes,
                            is_read ? kLongMessageBytes : kShortMessageBytes});
    }
  }

  void HandleReply(const Header& reply) {
    PendingOperation& pending = operations_.at(reply.operation_id);
    if (--pending.reply_count != 0) return;
    result_.RecordLatency(pending.is_read, pending.due_time, GetTime(), options_.interval);
    result_.RecordCompletion(pending.is_read, kBlockSize, GetTime(), options_.interval);
    operations_.erase(reply.operation_id);
  }

  const BenchOptions& options_;
  const int copy_count_;
  Random random_;
  Poller poller_;
  std::vector<Connection*> connections_;
  std::unordered_map<uint64_t, PendingOperation> operations_;
  uint64_t last_operation_id_ = 0;
  Measurements result_;
};

int RunCommand(int argc, char** argv) {
  BenchOptions options{.interval = 1s};
  std::string listen_address;
  std::vector<std::string> servers;
  std::vector<double> rates = {1000};
  uint32_t connection_count = 100;
  int copy_count = 2;
  int64_t start_unix_s = 0;
  int64_t duration_s = 10;
  CLI::App app("Exchanges petal's message sizes over plain TCP; prints a `petal bench` report");
  CLI::Option_group* mode = app.add_option_group("mode");
  mode->add_option("--listen", listen_address, "Serve at this IPV4:PORT");
  mode->add_option("--servers", servers, "Send to these addresses")->delimiter(',');
  mode->require_option(1);
  app.add_option("--connections", connection_count, "Over all servers")->check(CLI::PositiveNumber);
  app.add_option("--copies", copy_count, "Exchanges for each write")->check(CLI::Range(2, 3));
  app.add_option("--rate", rates, "As in petal bench")->delimiter(',')->check(CLI::PositiveNumber);
  app.add_option("--start-at", start_unix_s, "Unix time at which the 3 s of warm-up start");
  app.add_option("--duration", duration_s, "In seconds")->check(CLI::Range(1, 100'000));
  app.add_option("--seed", options.seed, "Seed of the arrival times and connections");
  CLI11_PARSE(app, argc, argv);
  if (!listen_address.empty()) ServeRequests(listen_address);
  options.SetRates(rates);
  options.start_at = std::chrono::seconds(start_unix_s);
  options.duration = std::chrono::seconds(duration_s);
  const Measurements result = EchoClient(options, servers, connection_count, copy_count).RunLoad();
  fmt::print("{}\n", BuildReport(options, result).dump());
  return result.failures.messages.empty() ? 0 : 1;
}

}  // namespace
}  // namespace petal::bench

int main(int argc, char** argv) {
  try {
    return petal::bench::RunCommand(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "tcp_echo: {}\n", error.what());
    return 1;
  }
}
