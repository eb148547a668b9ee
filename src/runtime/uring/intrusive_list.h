#pragma once

namespace petal {

// The base class of an element of IntrusiveList. Destruction removes it from its list.
class ListNode {
 public:
  ListNode() = default;
  ListNode(const ListNode&) = delete;
  ListNode& operator=(const ListNode&) = delete;
  ~ListNode() { Unlink(); }

  bool IsLinked() const { return next_ != this; }

  void Unlink() {
    previous_->next_ = next_;
    next_->previous_ = previous_;
    previous_ = next_ = this;
  }

 private:
  template <typename T>
  friend class IntrusiveList;

  ListNode* previous_ = this;
  ListNode* next_ = this;
};

// A FIFO queue that neither allocates nor owns its elements.
template <typename T>
class IntrusiveList {
 public:
  bool IsEmpty() const { return !head_.IsLinked(); }

  // `node` must not be in a list.
  void PushBack(ListNode& node) {
    node.previous_ = head_.previous_;
    node.next_ = &head_;
    head_.previous_->next_ = &node;
    head_.previous_ = &node;
  }

  T& PopFront() {
    ListNode* node = head_.next_;
    node->Unlink();
    return static_cast<T&>(*node);
  }

 private:
  ListNode head_;
};

}  // namespace petal
