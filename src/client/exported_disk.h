#pragma once

#include <memory>
#include <string>

#include "client/disk.h"
#include "client/disk_session.h"

namespace petal {

// The Disk interface of one attachment. It validates requests and passes them to the session.
class ExportedDisk final : public Disk {
 public:
  ExportedDisk(ClientContext& context, DiskSession& session, DiskId id,
               const pb::DiskView::Export& description);

  // Returns whether `description` of disk `id` is this attachment, and if so takes its size.
  bool Update(DiskId id, const pb::DiskView::Export& description);
  // Later requests fail with Aborted, and the session is no longer used.
  void Detach() { session_ = nullptr; }
  DiskId GetId() const { return id_; }
  const pb::Attachment& GetAttachment() const { return attachment_; }

  const std::string& GetName() const override { return name_; }
  uint64_t GetSize() const override { return size_; }
  bool IsReadOnly() const override { return snapshot_layer_ != 0; }
  bool IsThrottled() const override { return session_ != nullptr && session_->IsThrottled(); }
  bool IsRequestThrottled(DiskRequestId id) const override {
    return session_ != nullptr && session_->IsRequestThrottled(id);
  }
  void ExtendExclusiveAccess(Time negotiation_end) override {
    if (session_ != nullptr) session_->ExtendExclusiveAccess(negotiation_end);
  }
  bool RequestExclusiveAccess() override {
    return session_ == nullptr || IsReadOnly() || session_->RequestExclusiveAccess();
  }
  uint32_t GetSegmentCount() const override {
    return session_ == nullptr ? 0 : session_->GetSegmentCount();
  }
  SegmentHistory GetSegmentHistory(uint32_t segment) const override {
    return session_ == nullptr ? SegmentHistory() : session_->GetSegmentHistory(segment);
  }
  std::string DescribeWait(uint64_t offset) const override {
    return session_ == nullptr ? "waits for the detachment" : session_->DescribeWait(offset);
  }
  void Read(uint64_t offset, MutableByteSpan buffer, StatusCallback on_done) override;
  void Write(uint64_t offset, ByteSpan data, StatusCallback on_done, Requester* requester) override;
  void WriteZeroes(uint64_t offset, uint64_t length, StatusCallback on_done,
                   Requester* requester) override;
  void WriteAllocatedZeroes(uint64_t offset, uint64_t length, StatusCallback on_done,
                            Requester* requester) override;
  void GetExtents(uint64_t offset, uint64_t length, ExtentsCallback on_done) override {
    QueryExtents(offset, length, /*queries_parent=*/false, std::move(on_done));
  }
  void GetParentExtents(uint64_t offset, uint64_t length, ExtentsCallback on_done) override {
    QueryExtents(offset, length, /*queries_parent=*/true, std::move(on_done));
  }
  SnapshotLayers ListEarlierSnapshots() const override;
  void GetChanges(Layer base_layer, uint64_t offset, uint64_t length,
                  ExtentsCallback on_done) override;
  DiskRequestId GetLastRequestId() const override { return last_request_id_; }
  void AdoptRequest(DiskRequestId id, MutableByteSpan read_buffer, StatusCallback on_done,
                    Requester* requester) override {
    session_->AdoptRequest(id, read_buffer, std::move(on_done), requester);
  }
  void AdoptExtentsRequest(DiskRequestId id, ExtentsCallback on_done) override;

 private:
  Status Validate(Request::Kind kind, uint64_t offset, uint64_t length) const;
  // Returns null, and fails the call, if the request is invalid.
  Request* CreateRequest(Request::Kind kind, uint64_t offset, uint64_t length,
                         StatusCallback on_done);
  void QueryExtents(uint64_t offset, uint64_t length, bool queries_parent, ExtentsCallback on_done);

  ClientContext& context_;
  DiskSession* session_;
  const DiskId id_;
  const std::string name_;
  const Layer snapshot_layer_;
  pb::Attachment attachment_;
  uint64_t size_;
  DiskRequestId last_request_id_ = 0;
};

}  // namespace petal
