#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "runtime/network.h"

namespace petal {

// Replaces TLS on a connection whose bytes pass through other hosts. Each end first sends the index
// of its identity in a table that the hosts share.
class SimulatedTlsStream final : public Stream, private StreamHandler {
 public:
  SimulatedTlsStream(std::vector<Identity>& identities, const Identity& identity,
                     std::unique_ptr<Stream> transport)
      : identities_(identities), transport_(std::move(transport)) {
    transport_->SetHandler(this);
    transport_->Write(GetStructBytes(identities.size()));
    identities.push_back(identity);
  }

  void SetHandler(StreamHandler* handler) override { handler_ = handler; }
  void Write(ByteSpan data) override { transport_->Write(data); }
  size_t GetQueuedBytes() const override { return transport_->GetQueuedBytes(); }
  void SetReadingPaused(bool paused) override { transport_->SetReadingPaused(paused); }
  std::string GetPeerHost() const override { return transport_->GetPeerHost(); }
  const Identity* GetPeerIdentity() const override { return peer_ ? &*peer_ : nullptr; }

 private:
  size_t OnData(ByteSpan data) override {
    if (peer_) return handler_->OnData(data);
    if (data.size() < sizeof(size_t) || LoadStruct<size_t>(data) >= identities_.size()) return 0;
    peer_ = identities_[LoadStruct<size_t>(data)];
    return sizeof(size_t) + handler_->OnData(data.subspan(sizeof(size_t)));
  }
  void OnClosed(const Status& status) override { handler_->OnClosed(status); }
  void OnDrained() override { handler_->OnDrained(); }

  const std::vector<Identity>& identities_;
  const std::unique_ptr<Stream> transport_;
  StreamHandler* handler_ = nullptr;
  std::optional<Identity> peer_;
};

}  // namespace petal
