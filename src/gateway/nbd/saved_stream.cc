#include "gateway/nbd/saved_stream.h"

#include "base/bytes.h"

namespace petal {
namespace {

void EncodeCipherState(const CipherState& state, pb::SavedStream::Cipher& saved) {
  saved.set_secret(state.secret.data(), state.secret.size());
  saved.set_sequence(state.sequence);
}

CipherState DecodeCipherState(const pb::SavedStream::Cipher& saved) {
  return {LoadStruct<TrafficSecret>(AsBytes(saved.secret())), saved.sequence()};
}

}  // namespace

void EncodeStreamState(StreamState state, SavedFiles& files, pb::SavedStream& saved) {
  saved.set_socket_file(files.AddFile(state.socket));
  saved.set_input(std::move(state.input));
  saved.set_output(std::move(state.output));
  if (!state.tls) return;
  pb::SavedStream::Tls& tls = *saved.mutable_tls();
  tls.set_peer_role(state.tls->peer.role);
  tls.set_peer_name(state.tls->peer.name);
  tls.set_peer_serial(state.tls->peer.serial);
  EncodeCipherState(state.tls->sender, *tls.mutable_sender());
  EncodeCipherState(state.tls->receiver, *tls.mutable_receiver());
  tls.set_remaining_key_bytes(state.tls->remaining_key_bytes);
  tls.set_max_content_bytes(state.tls->max_content_bytes);
  tls.set_has_close_notify(state.tls->has_close_notify);
  tls.set_input(std::move(state.tls->input));
  tls.set_output(std::move(state.tls->output));
}

StreamState DecodeStreamState(pb::SavedStream& saved) {
  StreamState state{.input = std::move(*saved.mutable_input()),
                    .output = std::move(*saved.mutable_output())};
  if (!saved.has_tls()) return state;
  pb::SavedStream::Tls& tls = *saved.mutable_tls();
  state.tls = {.peer = {tls.peer_role(), tls.peer_name(), tls.peer_serial()},
               .sender = DecodeCipherState(tls.sender()),
               .receiver = DecodeCipherState(tls.receiver()),
               .remaining_key_bytes = tls.remaining_key_bytes(),
               .max_content_bytes = tls.max_content_bytes(),
               .has_close_notify = tls.has_close_notify(),
               .input = std::move(*tls.mutable_input()),
               .output = std::move(*tls.mutable_output())};
  return state;
}

}  // namespace petal
