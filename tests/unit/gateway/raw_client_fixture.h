#pragma once

#include <deque>
#include <string>

#include "nbd_fixture.h"
#include "support/nbd_encoding.h"

namespace petal {

inline std::string Repeat(const std::string& bytes, size_t count) {
  std::string result;
  while (count-- > 0) result += bytes;
  return result;
}

// Clients that send arbitrary bytes. Their replies are simple ones.
class RawClientFixture : public NbdFixture {
 protected:
  RecordingStream& OpenStream() { return clients.emplace_back(network.Connect(address)); }

  RecordingStream& StartNegotiation() {
    RecordingStream& client = OpenStream();
    Receive(client, sizeof(nbd::Greeting));
    Send(client, EncodeUint32(nbd::kFlagFixedNewstyle | nbd::kFlagNoZeroes));
    return client;
  }

  RecordingStream& Connect(const std::string& name) {
    RecordingStream& client = StartNegotiation();
    Send(client, EncodeGo(name));
    PETAL_CHECK(ReceiveFinalOptionReply(client) == nbd::OptionReply::kAck);
    return client;
  }

  static void Send(RecordingStream& client, const std::string& bytes) {
    client.stream->Write(AsBytes(bytes));
  }

  std::string Receive(RecordingStream& client, size_t length) {
    RunUntil([&] { return client.received.size() >= length || client.IsClosed(); });
    PETAL_CHECK(client.received.size() >= length);
    std::string bytes = client.received.substr(0, length);
    client.received.erase(0, length);
    return bytes;
  }

  template <typename T>
  T ReceiveStruct(RecordingStream& client) {
    return LoadStruct<T>(AsBytes(Receive(client, sizeof(T))));
  }

  nbd::OptionReply ReceiveFinalOptionReply(RecordingStream& client) {
    while (true) {
      const auto header = ReceiveStruct<nbd::OptionReplyHeader>(client);
      last_option_payload = Receive(client, header.length);
      const nbd::OptionReply type = header.type;
      if (type == nbd::OptionReply::kAck || type >= nbd::OptionReply::kErrorUnsupported)
        return type;
    }
  }

  nbd::Error Execute(RecordingStream& client, const std::string& request) {
    Send(client, request);
    return ReceiveStruct<nbd::SimpleReply>(client).error;
  }

  void WaitUntilClosed(RecordingStream& client) {
    RunUntil([&] { return client.IsClosed(); });
  }

  std::deque<RecordingStream> clients;
  std::string last_option_payload;
};

}  // namespace petal
