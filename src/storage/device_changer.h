#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/channel.h"
#include "storage/store_set.h"

namespace petal {

inline constexpr std::string_view kRemovedStoreMessage =
    "was removed from the cluster; format it to use it again";

// Opens and closes the devices of a running storage thread at the leader's request.
class DeviceChanger {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;

    // Starts the store, and registers it with the leader once its boot is durable.
    virtual StatusOr<LocalStore*> AddStore(StorageDevice device) = 0;
    // Stops the store for good, and registers the others without it. The object stays valid.
    virtual void RetireStore(LocalStore& store) = 0;
  };

  DeviceChanger(EventLoop& loop, DeviceHost& host, const StoreSet& stores, Delegate& delegate)
      : loop_(loop), host_(host), stores_(stores), delegate_(delegate) {}

  // Answers open_device, close_device and release_device.
  void HandleRequest(const pb::Request& request, Responder responder) {
    tasks_.Spawn(AnswerRequest(request, std::move(responder)));
  }
  // Call it with the leader's decision on each store of a registration. It may retire `store`.
  void HandleRegistration(LocalStore& store, const Status& result);
  // Retires the stores that both the leader and the host have forgotten. Call it periodically.
  void RetireForgottenStores();

 private:
  Task<> AnswerRequest(pb::Request request, Responder responder);
  Task<Status> OpenDevice(const pb::Request& request);
  Status CloseDevice(const std::string& label);
  // Returns Unavailable while any thread has one of `removed_store_uuids` open at the label
  // `release_device`. The client repeats its command.
  Status CheckDeviceIsClosed(const pb::Request& request) const;

  LocalStore* FindStore(const std::string& label) const;
  void StopStore(LocalStore& store, Callback on_closed = nullptr);
  // As StopStore, after which its label can be opened again.
  void RetireStore(LocalStore& store, const std::string& reason);
  Task<> CloseWhenIdle(LocalStore& store, Callback on_closed);
  Task<> ReverseAddition(std::string label, Status refusal);

  EventLoop& loop_;
  DeviceHost& host_;
  const StoreSet& stores_;
  Delegate& delegate_;
  // The added stores on which the leader has not yet decided.
  std::set<const LocalStore*> joining_stores_;
  // The stores that the leader has forgotten or refused.
  std::vector<LocalStore*> unregistered_stores_;
  TaskScope tasks_;
};

}  // namespace petal
